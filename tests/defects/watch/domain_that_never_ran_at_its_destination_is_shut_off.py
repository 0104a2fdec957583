"""A destination's daemon and QEMU die while libvirt has yet to get the call Finish. The guest has never run
there, and still its source's paused copy is ended.
"""

# Open: once Finish has been sent, nothing shows that the guest did not run.
# Breaks: A2

import threading

from gangway_lab import processes
from harness import wait_for
from libvirt_relay import FINISH, relay_calls
from small import A, B, arriving_qemu, end_of, hosts_running, run, start_drain
from virt import move_files


def case(lab, fleet):
    reached, struck = threading.Event(), threading.Event()

    def hold_finish(procedure, message):
        if procedure == FINISH:
            reached.set()
            struck.wait()
        return message

    relay_calls(lab, fleet, B, hold_finish)
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    drain = start_drain(lab, "r01")
    wait_for(reached.is_set)
    qemu, _ = arriving_qemu(lab, "web")
    lab.command("strike", "kill", B)
    processes.kill([qemu])
    struck.set()
    lab.command("undo", "kill")
    end_of(lab, drain)
    wait_for(lambda: not move_files(lab))
    return not hosts_running(fleet, "web"), f"web is {fleet.copies('web')}"


run(case, hosts=(1, 1))
