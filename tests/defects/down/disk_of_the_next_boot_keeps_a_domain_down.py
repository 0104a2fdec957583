"""A disk is added to a domain's definition alone, and its backing file is newer than it. The host
loses power. The domain must be restarted."""

# Breaks: H4

import os

from disk_jobs import disk_xml, publish_label, sh
from harness import wait_for
from small import A, CONFIG, run
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    base, top = lab.layout.guests / "base.qcow2", lab.layout.guests / "top.qcow2"
    sh("qemu-img", "create", "-f", "qcow2", base, "64M")
    sh("qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "qcow2", top)
    os.utime(top, (1e9, 1e9))
    domain = fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    domain.attachDeviceFlags(disk_xml(top, "qcow2"), CONFIG)
    publish_label(lab, "db", "seen")
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "is older than" in note_on(lab, "db"))
    return not hosts_running(fleet, "db"), f"its note is {note_on(lab, 'db')!r}"


run(case)
