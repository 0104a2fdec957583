"""The lab's storage for Cinder. Each volume is a loop device, at the same path on every host.

cinder-volume holds each device open. The kernel frees it when its last user ends, so none can be
left behind, and no volume outlives that service.

A test can hold Nova's preparation or completion of a migration. While VOLUME.connect or
VOLUME.disconnect exists among the cloud's gates, that request waits, and says so in the file.
"""

import contextlib
import os
import stat
import time
from pathlib import Path
from typing import Any

from cinder.volume.driver import CONF, VolumeDriver

from gangway_lab import linux
from gangway_lab.libvirt_host import QEMU_USER_ID


def _wait_at_gate(name: str) -> None:
    gate = Path(os.environ["NOVA_LAB_GATES"], name)
    with contextlib.suppress(FileNotFoundError), gate.open("r+") as file:
        file.write("waiting\n")
    while gate.exists():
        time.sleep(0.1)


class LoopDriver(VolumeDriver):  # type: ignore[misc]
    def do_setup(self, context: object) -> None:
        self._folder = Path(CONF.state_path)
        self._held: dict[str, int] = {}

    def check_for_setup_error(self) -> None:
        self._folder.mkdir(exist_ok=True)
        self._folder.chmod(0o700)
        os.chown(self._folder, QEMU_USER_ID, QEMU_USER_ID)

    def get_volume_stats(self, refresh: bool = False) -> dict[str, str]:
        return {
            "volume_backend_name": "lab",
            "vendor_name": "Gangway",
            "driver_version": "1",
            "storage_protocol": "local",
            "total_capacity_gb": "unknown",
            "free_capacity_gb": "unknown",
        }

    def create_volume(self, volume: Any) -> None:
        path = self._folder / volume.id
        path.touch()
        os.truncate(path, volume.size * 2**30)
        device = linux.tool("losetup", "--find", "--show", path).strip()
        self._held[volume.id] = os.open(device, os.O_RDONLY)
        linux.tool("losetup", "--detach", device)
        path.unlink()
        os.mknod(path, stat.S_IFBLK, os.stat(device).st_rdev)
        # Real hosts have a node each. These share one, which a source's libvirt may give to root
        # while the destination still has to open it. So only its folder keeps others out.
        path.chmod(0o666)

    def delete_volume(self, volume: Any) -> None:
        (self._folder / volume.id).unlink(missing_ok=True)
        if volume.id in self._held:
            os.close(self._held.pop(volume.id))

    def initialize_connection(self, volume: Any, connector: object) -> dict[str, object]:
        _wait_at_gate(f"{volume.id}.connect")
        path = self._folder / volume.id
        return {"driver_volume_type": "local", "data": {"device_path": str(path)}}

    def terminate_connection(self, volume: Any, connector: object, **options: object) -> None:
        """Every host always has the device. So there is nothing to undo, and nothing to export."""
        _wait_at_gate(f"{volume.id}.disconnect")

    def create_export(self, context: object, volume: object, connector: object) -> None:
        pass

    def ensure_export(self, context: object, volume: object) -> None:
        pass

    def remove_export(self, context: object, volume: object) -> None:
        pass
