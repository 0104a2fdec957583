"""Changes to a running domain's disks that set no bit, or another bit than that of their place."""

import threading

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, MIB, SOURCE, drive
from running_disks import SIZE, RunningFleet

pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]
KIB = 1 << 10


@pytest.mark.parametrize("size", [MIB // 2, MIB // 2 + 4 * KIB])
@pytest.mark.parametrize("disk", [0, 1])
def test_a_disk_that_shrinks_and_grows_keeps_no_old_tail(lab, disk, size):
    fleet = RunningFleet(lab)
    fleet.is_writing = False
    fleet.io(SOURCE, disk, "write -q -P 7 0 1M")
    fleet.io(SOURCE, disk, "flush")
    expected = fleet.expected[disk]
    expected[:MIB] = b"\7" * MIB
    drain, released = fleet.drain_until("start")
    for each in size, SIZE:
        fleet.domain(SOURCE, "db").blockResize(
            "vd" + "ab"[disk], each, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES
        )
    expected[size:] = bytes(SIZE - size)
    released.set()
    drain.wait(300)
    (keeper,) = wait_for(lambda: len(copies := fleet.copies("db")) == 1 and copies)
    fleet.assert_has_all_writes(keeper)
    assert "a broken promise" not in fleet.log(SOURCE)


def snapshot(fleet, verb, name):
    node = fleet.monitor(SOURCE, "query-block")[0]["inserted"]["node-name"]
    fleet.monitor(SOURCE, f"blockdev-snapshot-{verb}internal-sync", device=node, name=name)


@pytest.mark.parametrize("comes_and_goes", [False, True])
def test_a_snapshot_that_comes_and_goes_in_the_copy_harms_no_other(lab, comes_and_goes):
    fleet = RunningFleet(lab)
    fleet.is_writing = False
    noise = lab.layout.guests / "noise"
    noise.parent.mkdir(exist_ok=True)
    noise.write_bytes(fleet.random.randbytes(SIZE))
    fleet.io(SOURCE, 0, f"write -q -s {noise} 0 {SIZE}")
    fleet.expected[0][:] = noise.read_bytes()
    snapshot(fleet, "", "kept")
    fleet.io(SOURCE, 0, "write -q -P 1 0 4k")  # so the file does not end with their table
    fleet.io(SOURCE, 0, "flush")
    table = lambda: (fleet.images(SOURCE) / "db.qcow2").read_bytes()[64:72]  # its offset
    before = table()

    reached, released = fleet.holds["round"] = threading.Event(), threading.Event()
    drain = lab.start_drain("r01", "--cap", "100Mbps")
    wait_for(lambda: fleet.crossed_to(DESTINATION) > 6 * MIB, 60)  # more than the other files
    fleet.io(SOURCE, 0, "write -q -P 1 0 4k")  # so that the first round clears a bitmap
    fleet.expected[0][:4096] = b"\1" * 4096
    if comes_and_goes:
        snapshot(fleet, "", "brief")
    assert reached.wait(40)
    if comes_and_goes:
        snapshot(fleet, "delete-", "brief")
    assert table() == before
    released.set()
    drain.wait(300)
    (keeper,) = wait_for(lambda: len(copies := fleet.copies("db")) == 1 and copies)
    assert "kept" in fleet.tool(keeper, "qemu-img", "snapshot", "-U", "-l", IMAGES / "db.qcow2")
    fleet.assert_whole_on_one_host()


def test_writes_that_are_in_flight_at_the_pause_arrive(lab):
    fleet = RunningFleet(lab)
    fleet.is_writing = False
    drain, released = fleet.drain_until("pausing")
    for disk, expected in enumerate(fleet.expected):
        limits = dict.fromkeys(["bps", "bps_rd", "iops", "iops_rd", "iops_wr"], 0)
        device = f"/machine/peripheral/virtio-disk{disk}/virtio-backend"
        fleet.monitor(SOURCE, "block_set_io_throttle", id=device, bps_wr=4096, **limits)
        for at in range(512, SIZE, 8 * MIB):
            fleet.io(SOURCE, disk, f"aio_write -q -P 5 {at} 100k")
            expected[at : at + 100 * KIB] = b"\5" * 100 * KIB
    released.set()
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION


@pytest.mark.parametrize(
    "form, size", [("raw", MIB + 700), ("raw", 2 << 40), ("qcow2", (2 << 40) + 512)]
)
def test_the_last_sector_of_an_odd_or_huge_disk_arrives(lab, form, size):
    fleet = RunningFleet(lab)
    if form == "raw":
        fleet.raw("odd", size, [(0, 4096)])
    else:
        fleet.tool(SOURCE, "qemu-img", "create", "-f", form, IMAGES / "odd", size)
    flags = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG
    fleet.domain(SOURCE, "db").attachDeviceFlags(drive("odd", "vdc", form), flags)
    drain, released = fleet.drain_until("pausing")
    last = (size - 1) // 512 * 512
    fleet.io(SOURCE, 2, f"write -q -P 9 {last} 512")
    released.set()
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION
    read = ["qemu-io", "-rU", "-f", form, "-c", f"read -P 9 {last} 512"]
    fleet.tool(DESTINATION, *read, IMAGES / "odd")


class RestlessFleet(RunningFleet):
    """It flushes seldom, so the tables in the file are old, and it frees clusters for reuse."""

    is_restless, changes = False, 0

    def change(self, host, only_if_running=False):
        if not self.is_restless:
            return super().change(host, only_if_running)
        with self.lock:
            if not self.monitor(host, "query-status")["running"]:
                return
            for disk in 0, 0, 0, 0, 1:
                choose, expected = self.random.choice, self.expected[disk]
                unit = choose((512, 4 * KIB, 64 * KIB, 64 * KIB, 256 * KIB))
                size = unit * choose((1, 2, 5))
                at = self.random.randrange((choose((4 * MIB, SIZE)) - size) // unit) * unit
                pattern = choose((0, 1, 1)) * self.random.randrange(1, 256)
                if choose((False, False, True)):
                    self.io(host, disk, f"discard -q {at} {size}")
                how = f"-P {pattern}" if pattern else choose(("-z -u", "-z", "-P 0"))
                self.io(host, disk, f"write -q {how} {at} {size}")
                expected[at : at + size] = bytes([pattern]) * size
                if self.random.random() < 0.03:
                    self.io(host, disk, "flush")
                self.changes += 1

    def keep_changing(self, host, stop):
        while not stop.wait(0.002):
            with self.lock:
                try:
                    if not self.is_stopping:
                        self.change(host)
                except libvirt.libvirtError:
                    return


class CompressedFleet(RestlessFleet):
    """Its first disk is like a cloud's image as it is downloaded."""

    def overlay(self, name, base, form, *options):
        with open(self.images(SOURCE) / base.name, "r+b") as file:
            file.write(self.random.randbytes(4 * MIB).hex().encode())
        self.tool(SOURCE, "qemu-img", "convert", "-cf", form, "-O", "qcow2", base, IMAGES / name)


IMAGE_KINDS = {
    "compressed": {},
    "usual": {"driver": "cache='none' detect_zeroes='unmap'"},
    "tiny clusters": {"options": "-o cluster_size=512,refcount_bits=1", "driver": ""},
    "large subclusters": {"options": "-o cluster_size=2M,extended_l2=on,lazy_refcounts=on"},
    "version 2": {"options": "-o compat=0.10,cluster_size=16k", "driver": "copy_on_read='on'"},
}


@pytest.mark.parametrize("kind", IMAGE_KINDS)
def test_writes_that_are_not_flushed_and_clusters_that_are_reused_all_arrive(lab, kind):
    fleet = (CompressedFleet if kind == "compressed" else RestlessFleet)(lab, **IMAGE_KINDS[kind])
    for source, destination in (SOURCE, DESTINATION), (DESTINATION, SOURCE):
        fleet.is_restless, fleet.is_stopping, stop = True, False, threading.Event()
        writer = threading.Thread(target=fleet.keep_changing, args=(source, stop))
        writer.start()
        try:
            lab.gangway("uncordon", destination[:3])
            lab.drain(source[:3])
        finally:
            stop.set()
            writer.join()
        fleet.is_restless = False
        fleet.assert_has_all_writes(destination)
    assert fleet.changes > 50
    assert fleet.assert_whole_on_one_host() == SOURCE
