"""A source's libvirtd dies at a handover, and stays down. The move commits. The source's gangwayd is
restarted, and takes libvirt's lock on the guest's disk until its old copy has ended. An arriving domain
no longer has relabel='no', so each later destination needs that lock in Prepare. The running guest
cannot be drained from its healthy host to a third: "unable to lock ... for metadata change".

With `control`, that libvirtd returns first."""

# Slow: its fault is timed by a sleep.

import sys
import time

from domains import disk
from harness import wait_for
from owners_lab import run, with_breakpoints
from small import A, B, attempt, drain, held_at, hosts_running, image, start_drain
from virt import move_files


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web", devices=disk(file := image(lab.layout.guests / "nfs/web.raw")))
    assert file.stat().st_uid != 0, "libvirt sets no owners"
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01", "--to", "r02")
        arrive()
        time.sleep(1)
        lab.command("strike", "kill-libvirtd", A)
    is_committed = lambda vm: vm and vm["host"] == B and not vm["uncommitted_source"]
    wait_for(lambda: is_committed(lab.vms().get("web")))
    wait_for(lambda: not any((lab.layout.host(B).libvirt / "etc/gangway/moves").iterdir()))
    lab.command("strike", "kill", A)
    lab.command("undo", "kill")
    time.sleep(5)
    if "control" in sys.argv:
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: not move_files(lab))
        assert hosts_running(fleet, "web") == [B]

    planned = attempt(lab, "drain", "r02", "--dry-run")[0]
    status, said = drain(lab, "r02")
    return status != 0, f"the dry run exits with {planned}, and the drain with {status}: {said}"


run(case, hosts=(1, 1, 1))
