"""The cloud's instances. Each is the lab's Linux guest, with one port and one volume.

A guest echoes TCP, writes to its memory and its volume, and says on its console whether they hold
what it wrote.
"""

from collections.abc import Mapping
from pathlib import Path

from gangway_lab import linux
from gangway_lab.errors import LabError

from .api import CINDER, GLANCE, NEUTRON, NOVA, Api, Endpoint, wait_for_port
from .settings import PHYSICAL_NETWORK
from .site import Site

ECHO_PORT = 7
_FLAVOR = "tiny"
# Loads the guest's drivers with checksum offload off, before its /init would load them. Open vSwitch
# in user space fills in no checksum. Nova cuts a command line at 255 characters.
_WITHOUT_OFFLOAD = (
    'rdinit=/bin/busybox -- sh -c "for m in /modules/*; do insmod $m csum=0; done; exec /init"'
)


class Launcher:
    def __init__(self, site: Site, guest_parts: Path) -> None:
        """Makes what all instances share."""
        self._site = site
        self._api = api = Api(site)
        api.create(NOVA, "/flavors", id=_FLAVOR, name=_FLAVOR, vcpus=1, ram=192, disk=1)
        provider = {"provider:network_type": "flat", "provider:physical_network": PHYSICAL_NETWORK}
        self._network = api.create(NEUTRON, "/v2.0/networks", name="guests", **provider)["id"]
        subnet = {"cidr": "172.16.1.0/24", "ip_version": 4, "enable_dhcp": False}
        api.create(NEUTRON, "/v2.0/subnets", network_id=self._network, gateway_ip=None, **subnet)
        kernel, initrd = ((guest_parts / f).read_bytes() for f in ("kernel", "initrd-diskless"))
        self._boot_files = {
            "kernel_id": self._add_image("kernel", "aki", "aki", kernel),
            "ramdisk_id": self._add_image("initrd", "ari", "ari", initrd),
        }
        site.wait_for("storage", lambda: api.get(CINDER, "/scheduler-stats/get_pools")["pools"])

    def launch(self, hosts_by_name: Mapping[str, str]) -> None:
        """Returns once every guest answers."""
        linux.in_parallel(lambda item: self._launch(*item), hosts_by_name.items())

    def _launch(self, name: str, host: str) -> None:
        api = self._api
        volume = api.create(CINDER, "/volumes", name=name, size=1)["id"]
        port = api.create(NEUTRON, "/v2.0/ports", name=name, network_id=self._network)
        address = port["fixed_ips"][0]["ip_address"]
        # The guest learns its address from its command line, so each has an image of its own.
        command_line = (
            "console=ttyS0 quiet no_timer_check lab_role=wait lab_own_disk=/dev/vdb"
            f" lab_seed={address.rpartition('.')[2]} lab_address={address}/16 {_WITHOUT_OFFLOAD}"
        )
        image = self._add_image(
            name, "raw", "bare", bytes(2**20), os_command_line=command_line, **self._boot_files
        )
        self._wait_for_status(CINDER, "volume", volume, "available")
        root = {"uuid": image, "source_type": "image", "destination_type": "local", "boot_index": 0}
        attachment = {"uuid": volume, "source_type": "volume", "destination_type": "volume"}
        server = api.create(
            NOVA,
            "/servers",
            name=name,
            host=host,
            flavorRef=_FLAVOR,
            imageRef=image,
            networks=[{"port": port["id"]}],
            block_device_mapping_v2=[root, attachment],
        )
        self._wait_for_status(NOVA, "server", server["id"], "ACTIVE")
        wait_for_port(self._site, ECHO_PORT, address)

    def _add_image(self, name: str, disk: str, container: str, content: bytes, **more: str) -> str:
        fields = {"name": name, "disk_format": disk, "container_format": container, **more}
        image = self._api.post(GLANCE, "/v2/images", fields)
        self._api.upload(GLANCE, image["file"], content)
        return image["id"]

    def _wait_for_status(self, service: Endpoint, kind: str, uuid: str, wanted: str) -> None:
        def has_it() -> bool:
            found = self._api.get(service, f"/{kind}s/{uuid}")[kind]
            if found["status"].lower() == "error":
                raise LabError(f"making the {kind} {found['name']} failed; see {self._site.logs}")
            return found["status"] == wanted

        self._site.wait_for(f"the {kind} {uuid} to be {wanted}", has_it)
