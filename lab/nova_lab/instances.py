"""Makes the cloud's instances. Each is the lab's Linux guest, with one port and one volume.

A guest echoes TCP, writes to its memory and its volume, and says on its console whether they hold
what it wrote.
"""

import os
import subprocess
from pathlib import Path

from gangway_lab.errors import LabError
from gangway_lab.layout import write_json
from gangway_lab.libvirt_host import QEMU_USER_ID

from .api import CINDER, GLANCE, NEUTRON, NOVA, Api, Endpoint, wait_for_port
from .settings import PHYSICAL_NETWORK
from .site import Site

ECHO_PORT = 7
MOST = 250  # in a cloud's life
_FLAVOR = _IMAGE = "0123abcd-0000-4000-8000-000000000000"
_COMMAND_LINE = "console=ttyS0 quiet no_timer_check rdinit=/guest-init"


def prepare(site: Site, guest_parts: Path) -> None:
    """Makes what all instances share."""
    api = Api(site)
    is_local = site.local_disks.exists()
    disks = {"disk": 1} | ({"OS-FLV-EXT-DATA:ephemeral": 1, "swap": 256} if is_local else {})
    api.create(NOVA, "/flavors", id=_FLAVOR, name="tiny", vcpus=1, ram=192, **disks)
    provider = {"provider:network_type": "flat", "provider:physical_network": PHYSICAL_NETWORK}
    network = api.create(NEUTRON, "/v2.0/networks", name="guests", **provider)["id"]
    subnet = {"cidr": "172.16.1.0/24", "ip_version": 4, "enable_dhcp": False}
    api.create(NEUTRON, "/v2.0/subnets", network_id=network, gateway_ip=None, **subnet)

    def add_image(name: str, disk: str, container: str, content: bytes, **more: str) -> str:
        fields = {"name": name, "disk_format": disk, "container_format": container, **more}
        image = api.post(GLANCE, "/v2/images", fields)
        api.upload(GLANCE, image["file"], content)
        return image["id"]

    kernel, initrd = ((guest_parts / f).read_bytes() for f in ("kernel", "initrd-diskless"))
    cpio = (site.on_controller, "cpio", "--quiet", "-oH", "newc", "-D", Path(__file__).parent)
    initrd = subprocess.check_output(cpio, input=b"guest-init") + initrd
    boot = {
        "kernel_id": add_image("kernel", "aki", "aki", kernel),
        "ramdisk_id": add_image("initrd", "ari", "ari", initrd),
        "os_command_line": _COMMAND_LINE,
    }
    content = b"root" + os.urandom(2**23 - 4) if is_local else bytes(2**20)
    add_image("guest", "raw", "bare", content, id=_IMAGE, **boot)
    for number in range(1, MOST + 1):
        _enable_probe(site, f"instance-{number:08x}")
    site.wait_for("storage", lambda: api.get(CINDER, "/scheduler-stats/get_pools")["pools"])


def _enable_probe(site: Site, domain: str) -> None:
    """Has QEMU log the domain's pauses, and stop at the lab's breakpoints."""
    log = site.lab.guest_log(domain)
    log.touch()
    os.chown(log, QEMU_USER_ID, QEMU_USER_ID)
    spec = {"seed": 0, "name": domain, "log": str(log), "halts": True}
    write_json(
        site.lab.guest_spec(domain), spec | {"vms": {"name": "nova", "memory": 192 * 2**20}}
    )


def launch(site: Site, name: str, host: str) -> str:
    """`name` is vm-NUMBER. Returns the instance's id, once its guest answers."""
    api, number = Api(site), int(name.removeprefix("vm-"))

    def wait_for_status(service: Endpoint, kind: str, uuid: str, wanted: str) -> None:
        def has_it() -> bool:
            status = api.get(service, f"/{kind}s/{uuid}")[kind]["status"]
            if status.lower() == "error":
                raise LabError(f"making the {kind} {name} failed; see {site.logs}")
            return status == wanted

        site.wait_for(f"the {kind} {name} to be {wanted}", has_it)

    volume = api.create(CINDER, "/volumes", name=name, size=1)["id"]
    address = f"172.16.1.{number}"
    port = api.create(
        NEUTRON,
        "/v2.0/ports",
        name=name,
        network_id=api.get(NEUTRON, "/v2.0/networks")["networks"][0]["id"],
        mac_address=f"fa:16:3e:00:00:{number:02x}",
        fixed_ips=[{"ip_address": address}],
    )
    wait_for_status(CINDER, "volume", volume, "available")
    root = {"uuid": _IMAGE, "source_type": "image", "destination_type": "local", "boot_index": 0}
    attachment = {"uuid": volume, "source_type": "volume", "destination_type": "volume"}
    server = api.create(
        NOVA,
        "/servers",
        name=name,
        host=host,
        flavorRef=_FLAVOR,
        imageRef=_IMAGE,
        config_drive=site.local_disks.exists(),
        networks=[{"port": port["id"]}],
        block_device_mapping_v2=[root, attachment],
    )
    wait_for_status(NOVA, "server", server["id"], "ACTIVE")
    wait_for_port(site, ECHO_PORT, address)
    return server["id"]
