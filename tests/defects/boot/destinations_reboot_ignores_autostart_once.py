"""A domain with `virsh autostart --once` stays down after its destination reboots before the commit.

`Settler::gather_facts()` makes up for that mark only at a source. The control has a lasting autostart.
"""

# Open: a destination that reboots in a move does not heed `autostart --once`.
# Breaks: K1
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
    virsh = lambda host: [lab.layout.host(host).enter, "virsh", "-c", "qemu:///system"]
    if not CONTROL:
        subprocess.run([*virsh(SOURCE), "autostart", "--once", "db"], check=True)
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (_, destination):
        subprocess.run(["sync", "--file-system", lab.layout.host(destination).libvirt], check=True)
        fleet.cut_power(destination, confirm=False)
    boot(fleet, destination)
    wait_for(lambda: not move_files(lab), 60)
    if not within(15, lambda: runs_on(fleet, "db")):
        attempt(lab, "events")
        subprocess.run([*virsh(destination), "dominfo", "db"])
        raise Bug(f"db has not been started: {fleet.copies('db')}")
    return "db runs again"


use_libvirt_11()
run(case)
