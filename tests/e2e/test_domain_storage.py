"""Storage that stalls keeps a domain from moving, and never freezes its guest."""

import contextlib
import os
import subprocess
import threading

import libvirt_qemu
import nbd
import pytest
import slow_disk
from domains import Fleet, disk
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import SOURCE, after_quiet_stop, has_migration_job, patient_fleet
from test_domain_arrivals import start
from virt import has_no_job, incoming_qemus_held, qemu_processes

pytestmark = [needs_root, pytest.mark.long]


@contextlib.contextmanager
def guest_on_the_network(fleet, target="vda", bus="virtio"):
    fleet.configure(list(fleet.uris), "guests", allow=nbd.ALLOW)
    with contextlib.closing(nbd.Server(fleet)) as server:
        start(fleet.lab, fleet, "web", devices=nbd.network_disk(target, bus))
        wait_for(server.has_been_polled.is_set)
        yield server


def wait_until_it_runs_again(fleet):
    """libvirt also says that it runs just after its quiet stop has begun."""
    wait_for(lambda: fleet.lab.log("web")[-1].get("quiet"))
    wait_for(lambda: fleet.copy(SOURCE, "web").state == "running")


def assert_runs_until_abort(fleet, target, is_stopping=lambda: False):
    def is_aborted():
        assert fleet.copy(SOURCE, "web").state == "running" and not is_stopping()
        return f"aborted: the storage of {target} has not answered" in fleet.log(SOURCE)

    wait_for(is_aborted)
    assert_qemu_answers(fleet)


def assert_qemu_answers(fleet):
    """It does only if it does not wait with its main lock, which the guest's devices need too."""
    command = ["virsh", "-c", fleet.uris[SOURCE], "domblkstat", "web"]
    subprocess.run(command, check=True, capture_output=True, timeout=60)


def assert_moves(fleet, drain):
    assert drain.wait(300) == 0
    ((host, copy),) = fleet.copies("web").items()
    assert host != SOURCE and copy.state == "running"


def test_no_quiet_stop_is_made_while_a_part_of_a_disk_has_stalled(lab):
    fleet, breakpoints = Fleet(lab, hosts=(1, 2)), Breakpoints(lab.layout)
    with guest_on_the_network(fleet) as server:
        with incoming_qemus_held(lab) as is_held:
            drain = lab.start_drain("r01")
            wait_for(is_held)
            server.stalls = lambda host, offset: host == SOURCE and offset == 512
            wait_for(server.has_stalled.is_set)
            breakpoints.set("web", "stopping", None)
        assert_runs_until_abort(fleet, "vda", lambda: breakpoints.caught_on("web", "stopping"))
        breakpoints.release("web", "stopping", None)
        server.recover()
        assert_moves(fleet, drain)


def test_no_pause_begins_while_a_disks_server_has_stalled(lab):
    fleet = patient_fleet(lab)
    with guest_on_the_network(fleet, "hda", "ide") as server:
        with after_quiet_stop(lab, "web") as (drain, _):
            wait_until_it_runs_again(fleet)
            server.stalls = lambda host, _: host == SOURCE
        assert_runs_until_abort(fleet, "hda")
        server.recover()
        assert_moves(fleet, drain)


def test_an_abort_does_not_freeze_a_guest_whose_disks_server_has_stalled(lab):
    fleet = patient_fleet(lab)
    with guest_on_the_network(fleet) as server:
        with after_quiet_stop(lab, "web") as (drain, _):
            wait_until_it_runs_again(fleet)
            wait_for(lambda: has_migration_job(fleet.domain(SOURCE, "web")))
            server.stalls = lambda host, _: host == SOURCE
            wait_for(server.has_stalled.is_set)
            # The command waits for the stopped host, and the source does not.
            cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
            cancelling.start()
            wait_for(lambda: "aborted: " in fleet.log(SOURCE))
            assert_qemu_answers(fleet)
        cancelling.join()
        server.recover()
        wait_for(lambda: has_no_job(fleet.domain(SOURCE, "web")))
        assert fleet.copy(SOURCE, "web").state == "running"


class StallingFile(slow_disk.SlowDisk):
    STALLS = slow_disk._READ
    waiting = None  # a list of requests, while it stalls

    def _answer(self, request):
        if self.waiting is not None and request[4] == self.STALLS:
            return self.waiting.append(request)
        super()._answer(request)

    def release(self):
        waiting, self.waiting = self.waiting, None
        for request in waiting or ():
            self._answer(request)


@pytest.mark.skipif(not slow_disk.available(), reason="needs FUSE")
def test_no_pause_begins_while_a_disks_file_system_has_stalled(lab):
    file = StallingFile(lab.folder / "medium", bytes(1 << 20))
    try:
        fleet = patient_fleet(lab)
        fleet.configure(list(fleet.uris), "guests", allow=[str(lab.folder / "medium")])
        medium = f"""<disk type='file'><driver name='qemu' type='raw' cache='none'/><readonly/>
            <source file='{lab.folder}/medium'/><target dev='vda' bus='virtio'/></disk>"""
        start(lab, fleet, "web", devices=medium)
        with after_quiet_stop(lab, "web") as (drain, _):
            wait_until_it_runs_again(fleet)
            file.waiting = []
        assert_runs_until_abort(fleet, "vda")
        file.release()
        assert_moves(fleet, drain)
    finally:
        file.remove()


class FileThatCannotFlush(StallingFile):
    MOUNT_FLAGS = 0
    STALLS = 20  # FSYNC

    def _body(self, operation, arguments):
        return b"" if operation == self.STALLS else super()._body(operation, arguments)


@pytest.mark.skipif(not slow_disk.available(), reason="needs FUSE")
def test_no_pause_begins_while_a_disks_file_system_reads_but_cannot_flush(lab):
    file = FileThatCannotFlush(lab.folder / "image", bytes(1 << 20))
    try:
        fleet = patient_fleet(lab)
        fleet.configure(list(fleet.uris), "guests", allow=[str(lab.folder / "image")])
        start(lab, fleet, "web", devices=disk(lab.folder / "image"))
        with after_quiet_stop(lab, "web") as (drain, _):
            wait_until_it_runs_again(fleet)
            file.waiting = []
        assert_runs_until_abort(fleet, "vda")
        file.release()
        assert_moves(fleet, drain)
    finally:
        file.remove()


def test_a_destination_that_cannot_reach_the_storage_is_given_up(lab):
    """Its QEMU hangs in Prepare, and is neither left behind nor taken for a definition."""
    fleet, tried = Fleet(lab, hosts=(1, 2)), []

    def is_first_destination(host, offset):
        if offset is None:
            tried.append(host)
        return [host] == tried[:1]

    with guest_on_the_network(fleet) as server:
        server.stalls = is_first_destination
        assert_moves(fleet, lab.start_drain("r01"))
        assert tried[0] not in qemu_processes(lab, "web").values()
    assert f"did not finish starting on {tried[0]}" in fleet.log(SOURCE)
    assert "replace-definitions" not in fleet.log(SOURCE)


@pytest.mark.parametrize("case", ["in the move", "before the drain", "among sound disks"])
def test_a_guest_stays_if_its_host_has_lost_one_of_its_writes(lab, case):
    """The disk is a sparse file on a full file system, and its page cache takes the write."""
    is_early, has_others = case == "before the drain", case == "among sound disks"
    fleet, small = Fleet(lab, hosts=(1, 1)), lab.folder / "small"
    small.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "small", small], check=True)
    (small / "image").write_bytes(bytes(4096))
    os.truncate(small / "image", 1 << 20)
    loop = subprocess.check_output(["losetup", "-f", "--show", small / "image"], text=True).strip()
    with open(loop):  # it goes away by itself, once nobody has it open
        subprocess.run(["losetup", "--detach", loop], check=True)
        subprocess.run(["umount", "--lazy", small], check=True)
        fleet.configure(list(fleet.uris), "guests", allow=[loop, str(lab.layout.guests)])
        device = disk(loop).replace("type='file'", "type='block'").replace("file=", "dev=")
        if has_others:
            device = device.replace("vda", "vdb")
            for target in "vda", "vdc":
                (sound := lab.layout.guests / f"{target}.raw").write_bytes(bytes(4096))
                device += disk(sound).replace("'vda'", f"'{target}'")
        domain = fleet.start(SOURCE, "web", devices=device)
    fleet.wait_until_listed({"web": SOURCE})

    def lose_a_write():
        alias = f"virtio-disk{int(has_others)}"
        write = f'qemu-io -d /machine/peripheral/{alias}/virtio-backend "write 512k 4k"'
        libvirt_qemu.qemuMonitorCommand(
            domain, write, libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP
        )

    if is_early:  # QEMU's flush at this stop takes the kernel's only report of the error
        lose_a_write()
        domain.suspend()
        domain.resume()
    with incoming_qemus_held(lab) as is_held:
        drain = lab.start_drain("r01")
        wait_for(is_held)
        if not is_early:
            lose_a_write()
    assert drain.wait(300) == 3
    assert f"could not store what the guest wrote to {loop}" in fleet.drain(
        "r01", "--dry-run", status=3
    )
    assert fleet.running() == {"web": SOURCE}
