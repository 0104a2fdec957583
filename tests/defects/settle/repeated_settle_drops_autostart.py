"""A `vm settle` that is interrupted, and repeated, succeeds without the domain's autostart.

The source loses power in the pause. The other end's daemon is killed just after `vm settle` has had
it define the domain. The control kills it just before.
"""


import threading

import time

from ownership_lab import Bug, CONTROL, SOURCE, attempt, drain_held, run, watch, within
from domains import Fleet
from harness import wait_for
from virt import move_files
from libvirt_relay import relay_calls

END, DEFINE, SET_AUTOSTART = "r02-h02", 11, 29  # libvirt's procedures


def case(lab):
    fleet = Fleet(lab)
    lab.gangway("cordon", "r02-h01")
    is_armed, is_killed = threading.Event(), threading.Event()

    def kill_first(procedure, message):
        if is_armed.is_set() and procedure == (DEFINE if CONTROL else SET_AUTOSTART):
            is_armed.clear()
            lab.command("strike", "kill", END)
            is_killed.set()
            return b""
        return message

    relay_calls(lab, fleet, END, kill_first)
    watch(lab, "web")
    fleet.start(SOURCE, "web", autostart=True)
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: not fleet.connection(END).listAllDomains() and move_files(lab) == {SOURCE})

    is_armed.set()
    settle = lambda: attempt(lab, "vm", "settle", "web", "--on", END)[0]
    (first := threading.Thread(target=settle)).start()
    assert is_killed.wait(60)
    lab.command("undo", "kill")
    first.join()
    wait_for(lambda: settle() == 0 or time.sleep(1), 60)
    if not within(10, lambda: fleet.copy(END, "web").autostart):
        raise Bug(f"`vm settle` exited with 0, and web is defined on {END} without its autostart")
    return f"web is defined on {END}, with its autostart"


run(case)
