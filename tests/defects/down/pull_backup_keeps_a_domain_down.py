"""A host loses power during a pull backup (`virsh backup-begin`), whose scratch file is in another
directory of the shared storage. The domain's definition is current, so it must be restarted.
Its daemon lists that file within 5 s. Here it is stopped, so that it has not yet done so.
With `control`, the backup has ended before."""

# Open: a scratch file that its host has not listed looks like an overlay that is being committed.
# Breaks: H4

import sys

from disk_jobs import disk_xml, works, writer_image
from harness import wait_for
from small import A, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    disk = writer_image(lab.layout.guests / "images/db.qcow2", "qcow2")
    scratch = lab.layout.guests / "scratch/db.vda"
    scratch.parent.mkdir()
    domain = fleet.start(A, "db", devices=disk_xml(disk, "qcow2"))
    fleet.wait_until_listed({"db": A})
    lab.command("strike", "pause", A)
    domain.backupBegin(
        f"""<domainbackup mode='pull'><server transport='unix' socket='/run/backup.sock'/><disks>
        <disk name='vda' type='file'><scratch file='{scratch}'/></disk></disks></domainbackup>""",
        None,
    )
    assert works(domain)
    if "control" in sys.argv:
        domain.abortJob()
        wait_for(lambda: not scratch.exists())
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "overlay" in note_on(lab, "db"))
    hosts = soon(lambda: hosts_running(fleet, "db"), 20)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)
