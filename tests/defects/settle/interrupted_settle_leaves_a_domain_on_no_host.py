"""`vm settle` is interrupted between its verdict and its definition. The lost source then returns.

The coordinator dies there, and the administrator presses Ctrl-C. In the control the same happens just
before the verdict.
"""


import signal
import threading

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    ask,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    spawn,
    watch,
    within,
)
from domains import Fleet
from harness import wait_for
from libvirt_relay import LIST, relay_calls
from virt import move_files

END = "r02-h02"


def case(lab):
    fleet = Fleet(lab)
    lab.gangway("cordon", "r02-h01")
    is_armed, is_reached, may_go_on = (threading.Event() for _ in range(3))

    def slow_list(procedure, message):
        if is_armed.is_set() and procedure == LIST:
            if CONTROL or any(event["kind"] == "settle" for event in lab.events("web")):
                is_reached.set()
                may_go_on.wait()
        return message

    relay_calls(lab, fleet, END, slow_list)
    watch(lab, "web")
    uuid = fleet.start(SOURCE, "web", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: not fleet.connection(END).listAllDomains() and move_files(lab) == {SOURCE})
    coordinator = ask(lab, "status")["coordinator"]

    is_armed.set()
    settle = spawn(lab, "vm", "settle", "web", "--on", END)
    assert is_reached.wait(30)
    settle.send_signal(signal.SIGINT)
    lab.command("strike", "kill", coordinator)
    is_armed.clear()
    may_go_on.set()
    lab.command("undo", "kill")
    fleet.wait_until_live([END])
    listed = within(8, lambda: last_error(lab, uuid))

    boot(fleet, SOURCE)
    within(30, lambda: not move_files(lab))
    if not within(15, lambda: fleet.copies("web")):
        attempt(lab, "events")
        raise Bug(
            f"after the interruption `vm list` said {listed!r}. All hosts are back, and none has web"
        )
    return f"web is on {list(fleet.copies('web'))}"


run(case)
