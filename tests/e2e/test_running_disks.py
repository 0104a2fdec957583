"""A running domain moves with its local disks, whatever happens to them meanwhile."""

import mmap
import os

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, MIB, SOURCE, drive
from running_disks import DISKS, SIZE, RunningFleet
from test_lab_disks import OVERLAY, RAW, programs_on_the_path, with_disks
from virt import move_files

__all__ = ["programs_on_the_path"]
pytestmark = [needs_root, pytest.mark.long]
slow = pytest.mark.slow

KINDS = {
    "cached": {"driver": ""},
    "preallocated": {"options": "-o extended_l2=on,preallocation=metadata,lazy_refcounts=on"},
    "small clusters": {"options": "-o cluster_size=4096"},
    "copy on read": {"driver": "copy_on_read='on'"},
    "unprivileged": {"user": "libvirt-qemu", "ownership": True},
}


@pytest.mark.parametrize("kind", ["usual", *(pytest.param(kind, marks=slow) for kind in KINDS)])
def test_it_moves_there_and_back_with_every_write(lab, kind):
    fleet = RunningFleet(lab, **KINDS.get(kind, {}))
    checkpoint = "<domaincheckpoint><disks><disk name='vdb' checkpoint='no'/>"
    fleet.domain(SOURCE, "db").checkpointCreateXML(
        checkpoint + "<disk name='vda' checkpoint='bitmap'/></disks></domaincheckpoint>"
    )
    for source, destination in (SOURCE, DESTINATION), (DESTINATION, SOURCE):
        lab.gangway("uncordon", destination[:3])
        lab.drain(source[:3])
        fleet.change(destination)
        fleet.assert_has_all_writes(destination)
        nodes = fleet.monitor(destination, "query-named-block-nodes")
        (top,) = (node for node in nodes if node["drv"] == "qcow2")
        (bitmap,) = top["dirty-bitmaps"]
        assert bitmap["count"] > 0 and not bitmap.get("inconsistent")
        assert top["backing_file"] == str(IMAGES / "base.raw")
        assert (fleet.images(destination) / "db/data.raw").stat().st_blocks * 512 < SIZE / 2
    assert fleet.assert_whole_on_one_host() == SOURCE


@slow
def test_a_guest_that_keeps_writing_passes_the_audit(lab):
    report = lab.run(with_disks(OVERLAY, RAW, racks=["r01"]), "--witness")
    memory, disks, base = 8 * MIB, 16 * MIB, 16 * MIB
    assert 1 <= report["content"]["floor_pages"] * 4096 / (memory + disks + base) < 1.2
    assert disks < report["disk_bytes"] < 3 * disks


@slow
def test_a_guest_that_writes_faster_than_the_cap_is_slowed_and_moves(lab):
    heavy = RAW | {"uses": "64MiB", "dirty": "30MB/s", "hot": 1.0}
    document = with_disks(heavy)
    document["core"] |= {"cap": "40Mbps"}
    document["limits"] |= {"max_pause": "300ms"}
    report = lab.run(document)
    assert "to its local disks faster" in str(report["drain"])


@slow
def test_one_that_stops_in_a_long_copy_can_soon_be_started(lab):
    fleet = RunningFleet(lab)
    fleet.domain(SOURCE, "db").attachDevice(drive(fleet.raw("big", SIZE, [(0, SIZE)]).name, "vdc"))
    lab.start_drain("r01", "--cap", "2Mbps")  # at which it would take over four minutes
    wait_for(lambda: fleet.monitor(SOURCE, "query-block")[2]["inserted"].get("dirty-bitmaps"))
    with fleet.lock:  # or it might cut one of the test's own writes short
        fleet.domain(SOURCE, "db").destroy()
    wait_for(lambda: not move_files(lab))
    lab.gangway("cordon", "r02")  # or the drain would move it once it runs again
    assert fleet.assert_whole_on_one_host() == SOURCE


@slow
def test_a_suspended_one_moves_twice(lab):
    fleet = RunningFleet(lab)
    fleet.domain(SOURCE, "db").suspend()
    lab.drain("r01")
    lab.gangway("uncordon", "r01")
    lab.drain("r02")
    fleet.domain(SOURCE, "db").resume()
    assert fleet.assert_whole_on_one_host() == SOURCE


@slow
def test_a_raw_disk_that_begins_like_qcow2_stays_raw(lab):
    fleet = RunningFleet(lab)
    fleet.overlay("header", fleet.raw("secret").name, "raw")
    header = (fleet.images(SOURCE) / "header").read_bytes()[:4096]
    drain, released = fleet.drain_until("pausing")
    fleet.io(SOURCE, 1, f"write -q -s {IMAGES / 'header'} 0 4096")
    fleet.expected[1][:4096] = header
    released.set()
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION


@slow
def test_a_disk_of_only_its_next_boot_goes_along(lab):
    fleet = RunningFleet(lab)
    content = fleet.raw("later.raw").read_bytes()
    flags = libvirt.VIR_DOMAIN_AFFECT_CONFIG
    fleet.domain(SOURCE, "db").attachDeviceFlags(drive("later.raw", "vdc"), flags)
    lab.drain("r01")
    assert fleet.assert_whole_on_one_host() == DESTINATION
    assert (fleet.images(DESTINATION) / "later.raw").read_bytes() == content
    assert "later.raw" not in fleet.names(SOURCE)


WRITERS = ["writes", *(pytest.param(how, marks=slow) for how in ("maps it", "was there first"))]


@slow
@pytest.mark.parametrize("how", WRITERS)
def test_a_write_from_outside_is_not_lost(lab, how):
    fleet = RunningFleet(lab)
    path = fleet.images(SOURCE) / "db/data.raw"
    if how == "was there first":
        with open(path, "r+b"):
            assert "another program" in fleet.why_it_stayed(lab.start_drain("r01"))
        assert fleet.assert_whole_on_one_host() == SOURCE
        return
    drain, released = fleet.drain_until("giving up")
    with open(path, "r+b", buffering=0) as file:
        mapped = mmap.mmap(file.fileno(), SIZE)
        if how == "writes":
            os.pwrite(file.fileno(), b"late", SIZE - 4)
            mapped.close()
        else:
            mapped[-4:] = b"late"
    fleet.expected[1][-4:] = b"late"
    released.set()
    wait_for(lambda: "another program" in fleet.log(SOURCE))
    mapped.close()
    drain.wait(300)
    fleet.assert_whole_on_one_host()


@slow
def test_a_resize_as_tracking_begins_is_not_blamed_on_qemu(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("bulk")
    with fleet.lock:
        for target, expected in zip(("vda", "vdb"), fleet.expected):
            fleet.domain(SOURCE, "db").blockResize(
                target, 2 * SIZE, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES
            )
            expected += bytes(SIZE)
    released.set()
    drain.wait(300)
    fleet.assert_whole_on_one_host()
    report = (lab.layout.drain_reports / "0.json").read_text()
    assert "ABORTED" in report and "in a way that Gangway does not know" not in report


@slow
@pytest.mark.parametrize("step", ["round", "defining"])
@pytest.mark.parametrize(
    "change",
    ["resize", "shrink and grow", "plug", "snapshot", "backup", "pull", "reset", "replace"],
)
def test_a_change_to_its_disks_loses_nothing(lab, change, step):
    fleet = RunningFleet(lab)
    domain = fleet.domain(SOURCE, "db")
    for disk, expected in enumerate(fleet.expected):
        fleet.io(SOURCE, disk, "write -q -P 7 0 1M")
        expected[:MIB] = b"\7" * MIB
    drain, released = fleet.drain_until(step)
    fleet.is_writing = False
    with fleet.lock:
        for target, expected in zip(("vda", "vdb"), fleet.expected):
            sizes = {"resize": [2 * SIZE], "shrink and grow": [MIB // 2 + 4096, SIZE]}.get(
                change, []
            )
            for size in sizes:
                domain.blockResize(target, size, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES)
                expected[:] = expected[:size].ljust(size, b"\0")
    if change == "plug":
        plugged = fleet.raw("new.raw").read_bytes()
        flags = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG
        domain.attachDeviceFlags(drive("new.raw", "vdc"), flags)
    if change == "snapshot":  # and its writes are committed again
        disks = (
            f"<disk name='vda'><source file='{IMAGES}/top'/></disk><disk name='vdb' snapshot='no'/>"
        )
        flags = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        flags |= libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
        domain.snapshotCreateXML(f"<domainsnapshot><disks>{disks}</disks></domainsnapshot>", flags)
        fleet.change(SOURCE)
        flags = libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE | libvirt.VIR_DOMAIN_BLOCK_COMMIT_SHALLOW
        domain.blockCommit("vda", None, None, 0, flags)
        wait_for(lambda: "ready='yes'" in domain.XMLDesc())
        domain.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
    if change == "backup":
        domain.backupBegin("<domainbackup/>", None)
        wait_for(lambda: domain.jobInfo()[0] == libvirt.VIR_DOMAIN_JOB_NONE)
    if change == "pull":
        domain.blockPull("vda")
        wait_for(lambda: not domain.blockJobInfo("vda"))
    if change == "reset":
        domain.reset()
    fleet.change(SOURCE)
    path = fleet.images(SOURCE) / "db/data.raw"
    if change == "replace":
        path.rename(path.with_name("aside"))
        path.write_text("strange")
    released.set()
    drain.wait(300)
    if change == "replace":
        assert path.read_text() == "strange" and list(fleet.copies("db")) == [SOURCE]
        path.with_name("aside").rename(path)
    keeper = fleet.assert_whole_on_one_host()
    assert change != "plug" or (fleet.images(keeper) / "new.raw").read_bytes() == plugged


@slow
def test_a_write_that_finds_the_source_full_does_not_end_its_qemu(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("round")
    with fleet.lock, fleet.filled(SOURCE):
        fleet.io(SOURCE, 0, f"write -q -P 1 {SIZE - 8 * MIB} 8M")
    fleet.io(SOURCE, 0, f"write -q -P 2 {SIZE - 8 * MIB} 8M")
    fleet.io(SOURCE, 0, "flush")
    fleet.expected[0][-8 * MIB :] = b"\2" * 8 * MIB
    released.set()
    assert drain.wait(300) == 0
    fleet.assert_has_all_writes(DESTINATION)


@slow
@pytest.mark.parametrize("step", ["round", "last round", "handed over"])
def test_a_file_that_is_put_in_the_way_is_not_replaced(lab, step):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step)
    (strange := fleet.images(DESTINATION) / "strange").write_text("strange")
    strange = strange.rename(strange.with_name("db.qcow2"))
    released.set()
    drain.wait(300)
    assert strange.read_text() == "strange"
    strange.unlink()
    fleet.assert_whole_on_one_host()


@slow
def test_a_header_that_names_another_file_in_the_last_round_is_refused(lab):
    """The source's own QEMU writes it, as the guest's last write."""
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("pausing")
    node = fleet.monitor(SOURCE, "query-block")[0]["inserted"]["node-name"]
    secret = fleet.raw("secret", host=DESTINATION).name
    names = {"device": node, "image-node-name": node, "backing-file": secret}
    fleet.monitor(SOURCE, "change-backing-file", **names)
    released.set()
    wait_for(lambda: "has got another size or other files" in fleet.log(SOURCE))
    lab.gangway("drains", "cancel")
    assert drain.wait(300) != 0
    fleet.domain(SOURCE, "db").destroy()
    mend = ["qemu-img", "rebase", "-u", "-b", IMAGES / "base.raw", "-F", "raw"]
    fleet.tool(SOURCE, *mend, IMAGES / "db.qcow2")
    assert fleet.assert_whole_on_one_host() == SOURCE


@slow
def test_a_write_that_nothing_has_seen_is_reported_and_its_disk_is_kept(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("handed over")
    (hidden,) = fleet.hidden(SOURCE, "data.raw.moving")
    with open(fleet.images(SOURCE) / hidden, "r+b") as file:
        file.write(b"unseen")
    released.set()
    drain.wait(300)
    wait_for(lambda: not fleet.hidden(SOURCE, ".moving"))
    assert "a broken promise" in fleet.log(SOURCE)
    assert len(fleet.hidden(SOURCE, ".kept")) == len(DISKS) and not fleet.hidden(SOURCE, ".old")


@slow
def test_the_dry_run_says_why_a_disk_stays(lab):
    fleet = RunningFleet(lab)
    os.link(fleet.images(SOURCE) / "db.qcow2", fleet.images(SOURCE) / "second name")
    fleet.restart([SOURCE])  # a link makes no event
    plan = fleet.drain("r01", "--dry-run", status=3)
    assert "db.qcow2 has more than one hard link" in plan


@slow
def test_a_neighbour_that_leaves_as_it_is_looked_at_is_no_obstacle(lab):
    list_snapshots = 274  # a procedure of libvirt's
    fleet = RunningFleet(lab)
    neighbours = [fleet.define("neighbour", "")]
    drain, released = fleet.drain_until("bulk")

    def leave(host, procedure):
        if host == SOURCE and procedure == list_snapshots and neighbours:
            neighbours.pop().undefine()

    fleet.before_call = leave
    released.set()
    assert drain.wait(300) == 0 and not neighbours
    assert "cannot tell what it needs" not in fleet.log(SOURCE)
