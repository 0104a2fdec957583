"""However the spare copy of a move ends, the real guest keeps its disks.

Here libvirt sets the owners of disks, as it does by default, and QEMU is not root. NFS checks the
owner at each write, so a disk must never be given to root while the guest has it.
"""

import contextlib
import json
import subprocess
from pathlib import Path

import libvirt
import pytest
from domains import Fleet, disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import needs_root, wait_for
from virt import is_held_on, libvirtd_of, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"


class Guest:
    """A domain whose disk is on NFS. Its base image is each host's own, and only root may read it."""

    def __init__(self, lab, fleet, name):
        self.lab, self.fleet, self.name = lab, fleet, name
        self.disk = lab.layout.guests / f"nfs/{name}.qcow2"
        self.disk.parent.mkdir(parents=True, exist_ok=True)
        base = f"/var/lib/libvirt/boot/{name}.raw"
        for host in fleet.uris:
            own = lab.layout.host(host).libvirt / base.removeprefix("/var/")
            own.parent.mkdir(parents=True, exist_ok=True)
            own.write_bytes(bytes(1 << 20))
            own.chmod(0o600)
        create = ["qemu-img", "create", "-quf", "qcow2", "-F", "raw", "-b", base, self.disk, "1M"]
        subprocess.run(create, check=True)
        self.disk.chmod(0o600)
        # With a spec, the lab's probe in QEMU heeds breakpoints.
        log = lab.layout.guest_log(name)
        log.touch()
        log.chmod(0o666)
        vms = {"name": name, "memory": 32 << 20}
        spec = {"seed": 1, "name": name, "number": 1, "vms": vms, "log": str(log)}
        lab.layout.guest_spec(name).write_text(json.dumps(spec))
        devices = f"""<disk type='file'><driver name='qemu' type='qcow2'/>
            <source file='{self.disk}'/><target dev='vda' bus='virtio'/></disk>"""
        fleet.start(SOURCE, name, devices=devices)
        wait_for(lambda: fleet.running().get(name) == SOURCE)
        self.disk.chmod(0o4600)
        self._since = self.disk.stat().st_mtime_ns

    def assert_kept_its_disk(self):
        """Any change of owner clears the set-user-id bit, even one that is undone."""
        status = self.disk.stat()
        assert (status.st_uid, status.st_mode & 0o7777) == (QEMU_USER_ID, 0o4600)
        assert status.st_mtime_ns == self._since

    def qemu(self, at_source):
        found = qemu_processes(self.lab, self.name).items()
        return next((each for each in found if (each[1] == SOURCE) == at_source), None)

    @contextlib.contextmanager
    def held(self, moment):
        breakpoints = Breakpoints(self.lab.layout)
        breakpoints.set(self.name, moment, None)
        try:
            drain = self.lab.start_drain("r01")
            wait_for(lambda: breakpoints.caught_on(self.name, moment))
            yield drain
        finally:
            breakpoints.release(self.name, moment, None)


def fleet_with_owners(lab, **settings):
    fleet = Fleet(lab, hosts=(2, 2), user="libvirt-qemu", ownership=True, **settings)
    if 'user = "root"' in (lab.layout.host(SOURCE).libvirt / "etc/qemu.conf").read_text():
        pytest.skip("QEMU's user cannot reach the lab's folders")
    return fleet


def restart_libvirtd(lab, fleet, host):
    lab.command("strike", "kill-libvirtd", host)
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(host)


def test_the_destinations_copy_dies_and_then_the_sources(lab):
    fleet = fleet_with_owners(lab)
    guest = Guest(lab, fleet, "web")
    resumed = Breakpoints(lab.layout)
    resumed.set("web", "resumed", None)
    with guest.held("stopping") as drain:
        qemu, host = guest.qemu(at_source=False)
        lab.command("strike", "kill-libvirtd", host)
        processes.kill([qemu])
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: host not in fleet.copies("web"))
        guest.assert_kept_its_disk()

    wait_for(lambda: resumed.caught_on("web", "resumed"))
    processes.kill([guest.qemu(at_source=True)[0]])
    resumed.release("web", "resumed", None)
    drain.wait(300)  # it may find the source's libvirt still waiting for the lock
    wait_for(lambda: SOURCE not in fleet.copies("web"), 300)
    wait_for(lambda: fleet.running().get("web", SOURCE) != SOURCE)
    guest.assert_kept_its_disk()

    lab.gangway("uncordon", "r01")
    fleet.drain("r02")
    guest.assert_kept_its_disk()
    back = fleet.domain(fleet.running()["web"], "web")
    assert "seclabel model" not in back.XMLDesc()
    assert "seclabel model" not in back.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)


def test_the_sources_libvirtd_hangs_after_the_handover_and_is_restarted(lab):
    fleet = fleet_with_owners(lab)
    guest = Guest(lab, fleet, "db")
    with guest.held("resumed"):
        spare = guest.qemu(at_source=True)
        processes.freeze([libvirtd_of(lab, SOURCE)])
    # The source asks in vain for the end of its copy, and tries again.
    tries = ("will try again: ", "ending its process instead")
    wait_for(lambda: any(each in fleet.log(SOURCE) for each in tries), 300)
    assert guest.qemu(at_source=True) == spare
    restart_libvirtd(lab, fleet, SOURCE)
    wait_for(lambda: SOURCE not in fleet.copies("db"), 300)
    guest.assert_kept_its_disk()


def test_a_move_with_no_fault_does_not_make_libvirt_wait_for_the_locks(lab):
    """It would wait 10 s for each disk, and hold up every other domain's move."""
    fleet = fleet_with_owners(lab)
    volumes = [lab.layout.guests / "nfs" / name for name in ("vda", "vdb")]
    for volume in volumes:
        volume.parent.mkdir(parents=True, exist_ok=True)
        volume.write_bytes(bytes(1 << 16))
    devices = "".join(disk(volume).replace("'vda'", f"'{volume.name}'") for volume in volumes)
    fleet.start(SOURCE, "web", devices=devices)
    fleet.wait_until_listed({"web": SOURCE})
    for volume in volumes:
        volume.chmod(0o4600)  # any change of owner clears that first bit
    fleet.drain("r01")
    assert "unable to lock" not in lab.layout.host(SOURCE).libvirtd_log.read_text().lower()
    assert [volume.stat().st_mode & 0o7777 for volume in volumes] == [0o4600] * 2


@pytest.mark.parametrize("setting", ["remember_owner = 0", "remember_owner = 1"])
def test_the_sources_copy_dies_while_no_daemon_holds_a_lock(lab, setting):
    fleet = fleet_with_owners(lab)
    conf = lab.layout.host(SOURCE).libvirt / "etc/qemu.conf"
    conf.write_text(conf.read_text().replace("remember_owner = 1", setting))
    restart_libvirtd(lab, fleet, SOURCE)
    guest = Guest(lab, fleet, "web")
    mounts = Path(f"/proc/{libvirtd_of(lab, SOURCE)}/mountinfo")
    resumed = Breakpoints(lab.layout)
    resumed.set("web", "resumed", None)

    # The first attempt is aborted after the save, and the guest runs on at its source.
    with guest.held("paused") as drain:
        arriving, there = guest.qemu(at_source=False)
        processes.freeze([arriving])
    wait_for(lambda: is_held_on(lab, there))
    processes.kill([arriving])

    wait_for(lambda: resumed.caught_on("web", "resumed"))
    for host in SOURCE, guest.qemu(at_source=False)[1]:
        lab.command("strike", "kill", host)
    processes.kill([guest.qemu(at_source=True)[0]])
    wait_for(lambda: fleet.copy(SOURCE, "web").state == "shut off")
    resumed.release("web", "resumed", None)
    guest.assert_kept_its_disk()

    lab.command("undo", "kill")
    drain.wait(300)
    wait_for(lambda: SOURCE not in fleet.copies("web"), 300)
    wait_for(lambda: str(guest.disk) not in mounts.read_text())
    guest.assert_kept_its_disk()
