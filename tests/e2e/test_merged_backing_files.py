"""A drain begins during a backup, and copies db.qcow2, which is a backing file just then. The backup ends with a
block commit, so the attempt aborts, and the next one finds that copy at the path of its disk."""

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, SOURCE, drive
from running_disks import RunningFleet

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
