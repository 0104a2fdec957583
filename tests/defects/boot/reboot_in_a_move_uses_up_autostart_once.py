"""A domain with `virsh autostart --once` stays down after its host reboots in a move, and nothing says so.

At the boot libvirt uses the mark up, and Gangway's hook refuses the start. When the move is settled, the
daemon makes up only for a lasting autostart. The control has that kind.
"""

# Slow: it needs libvirt 11.3 in build/backports.

import subprocess

from faults_lab import Bug, CONTROL, SOURCE, attempt, boot, drain_held, run, runs_on
from faults_lab import use_libvirt_11, watch, within
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    fleet.start(SOURCE, "db", autostart=CONTROL)
    if not CONTROL:
        virsh = [lab.layout.host(SOURCE).enter, "virsh", "-c", "qemu:///system"]
        subprocess.run([*virsh, "autostart", "--once", "db"], check=True)
    subprocess.run(["sync", "--file-system", lab.layout.host(SOURCE).libvirt], check=True)
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused"):
        fleet.cut_power(SOURCE, confirm=False)
    attempt(lab, "drains", "cancel")
    boot(fleet, SOURCE)
    wait_for(lambda: not move_files(lab))
    if not within(15, lambda: runs_on(fleet, "db")):
        attempt(lab, "vm", "list")
        attempt(lab, "events")
        raise Bug(f"db has not been started: {fleet.copies('db')}")
    return "db runs again"


use_libvirt_11()
run(case)
