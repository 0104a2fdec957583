"""A drain begins during a backup, and copies db.qcow2, which is a backing file just then. The backup ends with a
block commit, so the attempt aborts, and the next one finds that copy at the path of its disk."""

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, MIB, SOURCE, LocalFleet, drive
from running_disks import RunningFleet
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]

SNAPSHOT = f"""<domainsnapshot><disks><disk name='vda'><source file='{IMAGES}/top'/></disk>
    <disk name='vdb' snapshot='no'/></disks></domainsnapshot>"""


def end_a_backup_in_a_drain(fleet):
    """Returns the drain, and the event that lets it go on."""
    db = fleet.domain(SOURCE, "db")
    flags = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
    db.snapshotCreateXML(SNAPSHOT, flags | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA)
    held = fleet.drain_until("round")
    with fleet.lock:
        flags = libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE | libvirt.VIR_DOMAIN_BLOCK_COMMIT_SHALLOW
        db.blockCommit("vda", None, None, 0, flags)
        wait_for(lambda: "ready='yes'" in db.XMLDesc())
        db.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
    return held


def test_the_copy_gives_way_to_the_disk(lab):
    fleet = RunningFleet(lab)
    drain, released = end_a_backup_in_a_drain(fleet)
    released.set()
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION


def test_so_it_does_in_a_later_drain_of_a_later_daemon(lab):
    fleet = RunningFleet(lab)
    drain, released = end_a_backup_in_a_drain(fleet)
    lab.gangway("drains", "cancel")
    released.set()
    drain.wait(300)
    wait_for(lambda: not move_files(lab))
    fleet.restart([DESTINATION])
    assert "db.qcow2" in fleet.names(DESTINATION)
    fleet.drain("r01")
    assert fleet.assert_whole_on_one_host() == DESTINATION


@pytest.mark.parametrize(
    "base",
    [
        "its former disk",
        "a template",
        pytest.param("under an idle overlay", marks=pytest.mark.slow),
    ],
)
def test_a_domain_returns_past_a_backing_file_only_if_that_is_its_own(lab, base):
    fleet = LocalFleet(lab)
    fleet.raw("db.raw", 64 * MIB)
    if base == "a template":
        fleet.overlay("top", IMAGES / "db.raw", "raw")
        fleet.start(SOURCE, "db", devices=drive("top", form="qcow2"))
    else:
        fleet.start(SOURCE, "db", devices=drive("db.raw"))
        fleet.tool(SOURCE, *"virsh snapshot-create-as db backup --disk-only --no-metadata".split())
    left = fleet.digest(SOURCE, "db.raw")
    fleet.wait_until_listed({"db": SOURCE})
    fleet.drain("r01")
    wait_for(lambda: not move_files(lab))
    write = 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -P 7 0 64k"'
    fleet.tool(DESTINATION, "virsh", "qemu-monitor-command", "--hmp", "db", write)
    fleet.tool(DESTINATION, *"virsh blockcommit db vda --active --pivot".split())
    merged = fleet.digest(DESTINATION, "db.raw")
    assert merged != left
    if base == "under an idle overlay":
        fleet.overlay("idle.qcow2", "db.raw", "raw")
    lab.gangway("uncordon", "r01")
    if base == "its former disk":
        fleet.drain("r02")
        wait_for(lambda: not move_files(lab))
        assert fleet.digest(SOURCE, "db.raw") == merged
        assert [fleet.digest(SOURCE, old) for old in fleet.hidden(SOURCE, "@db.raw.old")] == [left]
    else:
        assert "already has a file" in fleet.drain("r02", status=3)
        assert fleet.digest(SOURCE, "db.raw") == left


def test_a_base_stays_if_an_overlay_reaches_it_through_the_domains_own_layer(lab):
    fleet = LocalFleet(lab)
    fleet.raw("base.raw", 64 * MIB)
    fleet.overlay("middle", IMAGES / "base.raw", "raw")
    fleet.overlay("top", IMAGES / "middle", "qcow2")
    fleet.write(SOURCE, "top", 7)
    fleet.start(SOURCE, "db", devices=drive("top", form="qcow2"))
    fleet.wait_until_listed({"db": SOURCE})

    def move_to(host, status=0):
        words = ["vm", "move", "db", "--to", host, "--max-pause", "60s"]
        said = lab.gangway(*words, status=status).stdout
        wait_for(lambda: not move_files(lab))
        return said

    move_to(DESTINATION)
    move_to(SOURCE)
    base = fleet.digest(DESTINATION, "base.raw")
    fleet.overlay("clone", "middle", "qcow2", host=DESTINATION)
    fleet.tool(SOURCE, *"virsh blockcommit db vda --active --pivot".split())
    assert "already has a file" in move_to(DESTINATION, status=3)
    assert fleet.digest(DESTINATION, "base.raw") == base


@pytest.mark.slow
@pytest.mark.parametrize("change", ["has a user", "is written", "is linked"])
def test_it_stays_if_others_have_taken_it_up(lab, change):
    fleet = RunningFleet(lab)
    drain, released = end_a_backup_in_a_drain(fleet)
    copy = fleet.images(DESTINATION) / "db.qcow2"
    if change == "has a user":
        fleet.overlay("clone.qcow2", IMAGES / "db.qcow2", "qcow2", host=DESTINATION)
        fleet.define("clone", drive("clone.qcow2", form="qcow2"), DESTINATION)
    elif change == "is written":
        fleet.write(DESTINATION, "db.qcow2", 7)
    else:
        copy.with_name("template").hardlink_to(copy)
    content = fleet.digest(DESTINATION, "db.qcow2")
    released.set()
    assert "already has a file" in fleet.why_it_stayed(drain)
    assert fleet.digest(DESTINATION, "db.qcow2") == content
