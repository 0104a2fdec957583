"""Makes compute nodes of the lab's libvirt hosts.

    controller -- bridge `openstack` -- each host's `openstack`    (APIs, queue, Nova's migrations)
    controller -- the lab's bridges `guests` -- br-guests -- br-int -- an instance's tap
"""

from gangway_lab import linux
from gangway_lab.guest_network import GuestNetwork

from . import controller, settings
from .api import NEUTRON, PLACEMENT, Api
from .site import CONTROLLER, Compute, Site, Word

_CONTROLLER_AMONG_GUESTS = "172.16.255.1/16"


def connect(site: Site, hosts: list[Compute]) -> None:
    """Lays both networks. The controller's services need their address before they start."""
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
        near = f"link add name {host.name} master openstack up type veth"
        _ip(site.core, f"{near} peer name openstack netns {host.network}")
        _ip(
            host.network,
            f"address add {host.address}/24 dev openstack",
            "link set openstack up",
            f"link add name switch master {GuestNetwork.BRIDGE} up type veth peer name provider",
            "link set provider up",
        )
        peers = site.lab.host(host.name).libvirt_run / settings.PEERS
        peers.mkdir()
        for peer in hosts:
            socket = site.lab.host(peer.name).libvirt_run / "libvirt/libvirt-sock"
            (peers / peer.address).symlink_to(socket)


def start(site: Site, hosts: list[Compute]) -> None:
    """Returns once Nova can place an instance on each."""
    site.instances.mkdir(parents=True, exist_ok=True)
    linux.in_parallel(lambda host: _start_one(site, host), hosts)
    api = Api(site)

    def all_have_joined() -> bool:
        offers = api.get(PLACEMENT, "/resource_providers?resources=MEMORY_MB:1")
        agents = api.get(NEUTRON, "/v2.0/agents")
        return len(offers["resource_providers"]) == len(agents["agents"]) == len(hosts)

    site.wait_for("every nova-compute and Neutron agent", all_have_joined)
    controller.manage(site, "nova", "cell_v2", "discover_hosts")


def _ip(network: Word, *lines: str) -> None:
    linux.tool("nsenter", f"--net={network}", "ip", "-batch", "-", script="\n".join(lines) + "\n")


def _start_one(site: Site, host: Compute) -> None:
    (site.lab.host(host.name).libvirt_run / "openvswitch").mkdir()
    database, bridge = "/run/openvswitch/conf.db", settings.PROVIDER_BRIDGE
    site.run("ovsdb-tool", "create", database, on=host)
    remotes = ("--remote=punix:/run/openvswitch/db.sock", "--remote=ptcp:6640:127.0.0.1")
    site.start("ovsdb-server", "ovsdb-server", database, *remotes, on=host)
    site.run("ovs-vsctl", "--retry", "--no-wait", "init", on=host)
    site.start("ovs-vswitchd", "ovs-vswitchd", "--pidfile", on=host)
    in_user_space = ("set", "Bridge", bridge, "datapath_type=netdev")
    site.run("ovs-vsctl", "add-br", bridge, "--", *in_user_space, on=host)
    site.run("ovs-vsctl", "add-port", bridge, "provider", on=host)
    agent = "neutron-openvswitch-agent"
    site.start(agent, agent, settings.option(site, "neutron", host), on=host)
    controller.start_service(site, "nova", "compute", on=host)
