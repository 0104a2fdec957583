"""A destination loses power while the commit waits for the source's check, and comes back with its images' volume as it
was in mid-move. Its daemon gives the torn copies their names, and lets libvirt start them.

Control: the move commits while that host is off, so there is no permit.
"""

# Slow: it waits 15 s for a start that must not come.

import contextlib
import shutil
import subprocess
import threading

import libvirt
from disks_lab import TRIGGER, has_all_writes, run_with_disks
from harness import wait_for
from local_files import DESTINATION, SOURCE
from small import soon
from virt import move_files


def case(lab, fleet):
    images, snapshot = fleet.images(DESTINATION), lab.folder / "snapshot"
    handed_over, go_on = fleet.holds["handed over"] = threading.Event(), threading.Event()
    _, released = fleet.drain_until("last round")
    subprocess.run(["cp", "-a", images, snapshot], check=True)
    print("the snapshot has", fleet.names(DESTINATION))
    released.set()
    assert handed_over.wait(60)
    fleet.is_writing = False
    lab.command("strike", "kill-libvirtd", SOURCE)  # stands for a long check
    fleet.restart([SOURCE])
    go_on.set()
    run = lab.layout.host(DESTINATION).libvirt_run
    wait_for(lambda: list(run.glob("libvirt/gangway.may-start-*")))
    fleet.change(DESTINATION)
    fleet.cut_power(DESTINATION, confirm=False)
    shutil.rmtree(images)
    subprocess.run(["cp", "-a", snapshot, images], check=True)
    if not TRIGGER:
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: SOURCE not in move_files(lab))
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(DESTINATION)

    def starts():
        with contextlib.suppress(libvirt.libvirtError):
            return fleet.domain(DESTINATION, "db").create() == 0

    has_started = soon(starts, 15)
    print(fleet.names(DESTINATION), lab.vms().get("db", {}).get("last_error"))
    if has_started:
        print("it has all flushed writes:", has_all_writes(fleet, DESTINATION))
    return has_started, f"the torn copy has {'' if has_started else 'not '}booted"


run_with_disks(case)
