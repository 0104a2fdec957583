"""The disk of a libvirt host's data_dir hangs. The host has an `after_move` hook, and waits for ever to
note that it is due, so none of its domains can be moved away. With `control`, there is no hook.
"""

# Breaks: none

import fcntl
import os
import sys

from small import A, logged, run, soon, start_drain

FREEZE, THAW = 0xC0045877, 0xC0045878


def case(lab, fleet):
    ran = lab.folder / "ran"
    if "control" in sys.argv:
        ran.touch()
    else:
        fleet.configure([A], "hooks", after_move=["touch", str(ran)])
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    assert os.path.ismount(lab.hosts()[A]["data_dir"]), "it needs the lab's own file systems"
    disk = os.open(lab.hosts()[A]["data_dir"], os.O_RDONLY)
    fcntl.ioctl(disk, FREEZE, 0)  # each write now waits, and none fails
    try:
        process = start_drain(lab, "r01")
        soon(lambda: process.poll() is not None, 120)
        status, has_run = process.poll(), ran.exists()
    finally:
        fcntl.ioctl(disk, THAW, 0)
        os.close(disk)
    logged(fleet, A, "hook")
    return status != 0 or not has_run, f"the drain's status is {status}; the hook ran: {has_run}"


run(case)
