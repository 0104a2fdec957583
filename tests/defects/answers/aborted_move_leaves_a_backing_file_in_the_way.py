"""A drain begins during a backup, and copies db.qcow2, which is a backing file just then. The backup ends with a
block commit, so the attempt aborts. The old db.qcow2 stays at the destination, which refuses each later attempt.

Control: the backup ends before the drain.
"""

# Open: a file that guests only read gets its name as it arrives, and other domains may rely on it from then on.
# Breaks: Q2
# Slow: it is a known refusal, and loses nothing.

import libvirt
from disks_lab import TRIGGER, run_with_disks
from harness import wait_for
from local_files import IMAGES, SOURCE

SNAPSHOT = f"""<domainsnapshot><disks><disk name='vda'><source file='{IMAGES}/top'/></disk>
    <disk name='vdb' snapshot='no'/></disks></domainsnapshot>"""


def end_backup(db):
    flags = libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE | libvirt.VIR_DOMAIN_BLOCK_COMMIT_SHALLOW
    db.blockCommit("vda", None, None, 0, flags)
    wait_for(lambda: "ready='yes'" in db.XMLDesc())
    db.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)


def case(lab, fleet):
    db = fleet.domain(SOURCE, "db")
    flags = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
    db.snapshotCreateXML(SNAPSHOT, flags | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA)
    if not TRIGGER:
        end_backup(db)
    drain, released = fleet.drain_until("round")
    if TRIGGER:
        with fleet.lock:
            end_backup(db)
    released.set()
    status = drain.wait(200)
    return status != 0, f"the drain exited with {status}"


run_with_disks(case)
