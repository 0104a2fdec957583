"""Makes compute nodes of the lab's libvirt hosts.

    controller -- bridge `openstack` -- each host's `openstack`    (APIs and the queue)
    a rack's uplink -- each host's `rack`                          (Nova's own migrations)
    controller -- the lab's bridges `guests` -- br-guests -- br-int -- an instance's tap
"""

from gangway_lab import linux
from gangway_lab.guest_network import GuestNetwork
from gangway_lab.network import MTU

from . import controller, settings
from .api import NEUTRON, PLACEMENT, Api
from .site import CONTROLLER, Compute, Site, Word

_CONTROLLER_AMONG_GUESTS = "172.16.255.1/16"
_RACK = "169.254.0.1"
# Open vSwitch in user space makes a new tap promiscuous by writing back flags that it read earlier.
# If libvirt has set the tap up in between, it is then down for good.
_KEEP_TAPS_UP = """ip -oneline monitor link | while read -r _ name flags _; do
  case $name$flags in tap*,UP*) ;; tap*PROMISC*) echo "$name" && ip link set "${name%:}" up ;; esac
done"""


def connect(site: Site, hosts: list[Compute]) -> None:
    """Lays the networks. The controller's services need their address before they start."""
    rack = site.network_of(next(iter(site.lab.load_scenario().racks)))
    _ip(
        site.core,
        "link add name openstack up type bridge",
        f"address add {CONTROLLER}/24 dev openstack",
        f"link add name instances up type veth peer name controller netns {rack}",
        f"address add {_CONTROLLER_AMONG_GUESTS} dev instances",
    )
    # Open vSwitch in user space forwards a packet as it is, so its checksum must be complete.
    site.run("ethtool", "--offload", "instances", "tx", "off")
    _ip(rack, f"link set controller master {GuestNetwork.BRIDGE} up")
    for host in hosts:
        libvirtd = int((site.lab.host(host.name).libvirt_run / "libvirtd.pid").read_text())
        linux.tool("ip", "netns", "attach", host.network.name, libvirtd)
        near = f"link add name {host.name} master openstack up type veth"
        _ip(site.core, f"{near} peer name openstack netns {host.network}")
        _ip(
            host.network,
            f"address add {host.address}/24 dev openstack",
            "link set openstack up",
            f"link add name switch master {GuestNetwork.BRIDGE} up type veth peer name provider",
            "link set provider up",
        )
        _join_uplink(site, host)


def _join_uplink(site: Site, host: Compute) -> None:
    _ip(
        site.network_of(host.rack),
        f"link add {host.name} mtu {MTU} up type veth peer name rack mtu {MTU} netns {host.network}",
        f"address add {_RACK}/32 dev {host.name}",
        f"route add {host.uplink_address}/32 dev {host.name}",
    )
    _ip(
        host.network,
        "link set rack up",
        f"address add {host.uplink_address}/32 dev rack",
        f"route add 10.0.0.0/8 via {_RACK} dev rack onlink",
    )
    # What waits in a larger buffer would lengthen the pauses of Nova's own migrations.
    limits = "/proc/sys/net/ipv4/tcp_wmem"
    linux.tool("nsenter", f"--net={host.network}", "tee", limits, script="4096 16384 524288")


def start(site: Site, hosts: list[Compute]) -> None:
    """Returns once Nova can place an instance on each."""
    for host in hosts:
        site.instances_of(host.name).mkdir(parents=True, exist_ok=True)
    linux.in_parallel(lambda host: boot(site, host), hosts)
    api = Api(site)

    def all_have_joined() -> bool:
        offers = api.get(PLACEMENT, "/resource_providers?resources=MEMORY_MB:1")
        agents = api.get(NEUTRON, "/v2.0/agents")
        return len(offers["resource_providers"]) == len(agents["agents"]) == len(hosts)

    site.wait_for("every nova-compute and Neutron agent", all_have_joined)
    controller.manage(site, "nova", "cell_v2", "discover_hosts")


def _ip(network: Word, *lines: str) -> None:
    linux.tool("nsenter", f"--net={network}", "ip", "-batch", "-", script="\n".join(lines) + "\n")


def boot(site: Site, host: Compute) -> None:
    """Starts all of OpenStack's programs on a host whose /run is fresh."""
    run = site.lab.host(host.name).libvirt_run
    for folder in ("openvswitch", settings.PEERS):
        (run / folder).mkdir()
    for peer in site.computes():
        socket = site.lab.host(peer.name).libvirt_run / "libvirt/libvirt-sock"
        (run / settings.PEERS / peer.uplink_address).symlink_to(socket)
    database, bridge = "/run/openvswitch/conf.db", settings.PROVIDER_BRIDGE
    site.run("ovsdb-tool", "create", database, on=host)
    remotes = ("--remote=punix:/run/openvswitch/db.sock", "--remote=ptcp:6640:127.0.0.1")
    site.start("ovsdb-server", "ovsdb-server", database, *remotes, on=host)
    site.run("ovs-vsctl", "--retry", "--no-wait", "init", on=host)
    site.start("taps", "sh", "-c", _KEEP_TAPS_UP, on=host)
    site.start("ovs-vswitchd", "ovs-vswitchd", "--pidfile", on=host)
    in_user_space = ("set", "Bridge", bridge, "datapath_type=netdev")
    site.run("ovs-vsctl", "add-br", bridge, "--", *in_user_space, on=host)
    site.run("ovs-vsctl", "add-port", bridge, "provider", on=host)
    agent = "neutron-openvswitch-agent"
    site.start(agent, agent, settings.option(site, "neutron", host), on=host)
    site.wait_for("libvirtd", (run / "libvirt/libvirt-sock").exists)
    controller.start_service(site, "nova", "compute", on=host)
