"""A host loses power. Its domain's restart elsewhere fails, because the dead host's lock on the
disk has not yet expired, as on NFS for 90 s. Nothing tries again. When its own host returns,
Gangway does not start it there, and takes its autostart away. Without Gangway it would run.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import time

from common import attempt
from domains import disk
from harness import wait_for
from small import A, CONTROL, image, logged, run, soon
from virt import Copy


def case(lab, fleet):
    file = image(lab.layout.guests / "web.img")
    fleet.start(A, "web", devices=disk(file), autostart=True)
    fleet.wait_until_listed({"web": A})
    for host in CONTROL:  # only so that the lock can be taken over in time
        lab.command("strike", "pause", host)
    fleet.cut_power(A)
    lock = subprocess.Popen(
        ["qemu-io", "-f", "raw", file], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    )
    try:
        time.sleep(0.5)
        lab.command("undo", "pause")
        wait_for(lambda: attempt(lab, "vm", "list")[0] == 0)
        soon(lambda: lab.vms()["web"]["state"] == "failed", 30)
        print(
            "while the lock lasts:",
            lab.vms()["web"]["state"],
            lab.vms()["web"]["last_error"][-150:].replace("\n", " "),
        )
    finally:
        lock.kill(), lock.wait()
    runs = lambda: any(copy.state == "running" for copy in fleet.copies("web").values())
    soon(runs, 20)
    print("20 s after the lock has expired:", lab.vms()["web"]["state"])
    lab.command("undo", "power-loss")
    soon(runs, 25)
    print(
        "after its host has returned:", fleet.copies("web"), "; vm list:", lab.vms()["web"]["state"]
    )
    logged(fleet, A, "no autostart")
    good = Copy("running", True, True) in fleet.copies("web").values()
    return not good, "the domain " + (
        "runs, with its autostart" if good else "stays off, and has lost its autostart"
    )


run(case)
