"""libvirt finishes an arrival after the destination's daemon has died. That host's libvirtd and then
its QEMU die too, before the daemon is back. Nobody resumed the new copy, but the domain ends shut
off, and its source's paused copy is ended. With `control`, libvirtd stays up, and the guest runs on.
"""

# Open: only libvirtd's events can show that nobody resumed the new copy.
# Slow: it waits for three processes to come back.

# Breaks: C2

import sys
import threading

from gangway_lab import processes
from harness import wait_for
from libvirt_relay import FINISH, relay_calls
from small import A, B, arriving_qemu, hosts_running, run, start_drain, with_breakpoints
from virt import has_no_job, move_files


def case(lab, fleet):
    reached, struck = threading.Event(), threading.Event()

    def hold_finish(procedure, message):
        if procedure == FINISH:
            reached.set()
            struck.wait()
        return message

    relay_calls(lab, fleet, B, hold_finish)
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    drain = start_drain(lab, "r01")
    wait_for(reached.is_set)
    qemu = arriving_qemu(lab, "web")[0]
    lab.command("strike", "kill", B)
    struck.set()
    wait_for(lambda: has_no_job(fleet.domain(B, "web")))
    if "control" not in sys.argv:
        lab.command("strike", "kill-libvirtd", B)
    processes.kill([qemu])
    if "control" not in sys.argv:
        lab.command("undo", "kill-libvirtd", B)
        fleet.wait_for_libvirtd(B)
    wait_for(lambda: fleet.copy(B, "web").state == "shut off")
    lab.command("undo", "kill")
    drain.wait(120)
    wait_for(lambda: not move_files(lab))
    running = hosts_running(fleet, "web")
    return not running, f"it runs on {running}; its copies are {fleet.copies('web')}"


run(case, hosts=(1, 1))
