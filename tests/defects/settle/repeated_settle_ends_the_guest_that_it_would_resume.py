"""A `vm settle` that is repeated ends the paused guest which the first one had decided to resume.

The store is lost in the pause, and a backup is accepted. As the manual says, the domain is settled at its
source. A reader has its image locked, so the resume must wait. After 30 s the client repeats its request.
The move is no longer unknown, so the coordinator forgets that this is the only copy, and advises `--disk`.
That command ends the guest. In the control the reader ends before the client repeats.
"""

# Slow: it restores the store, and waits 30 s.

import re
import shlex
import subprocess
import threading

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, start_probed, within
from domains import Fleet, disk
from faults_lab import SOURCE, drain_held, runs_on
from harness import wait_for
from virt import qemu_processes


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    start_probed(fleet, SOURCE, "db", devices=disk(image).replace("'raw'", "'qcow2'"))
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    with drain_held(lab, "db", "paused") as (drain, _):
        for host in CONTROLS:
            site.stop(host)
    drain.kill()
    site.restore(backup)
    wait_for(lambda: site.disputing() == set(fleet.uris))
    site.accept()
    fleet.wait_until_live()
    wait_for(lambda: list(qemu_processes(lab, "db").values()) == [SOURCE])
    wait_for(lambda: "vm settle" in fleet.log(SOURCE) and "vm settle" in str(lab.vms()))

    reader = subprocess.Popen(["qemu-io", "-r", image], stdin=subprocess.PIPE)
    if IS_CONTROL:
        threading.Timer(10, reader.stdin.close).start()
    done = site.show("vm", "settle", "db", "--on", SOURCE)
    if advice := re.search("`gangway (vm settle .*?)`", done.stderr):
        site.show(*shlex.split(advice[1]))
    assert "Failed to get" in fleet.log(SOURCE), "no resume has had to wait"
    reader.stdin.close()
    if not within(15, lambda: runs_on(fleet, "db")):
        raise Bug(f"the only copy of db was to be resumed, and is {fleet.copy(SOURCE, 'db').state}")
    return "db runs on"


run(case)
