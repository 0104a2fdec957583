"""A lost source returns, and Gangway starts its domain although a third host, which runs it, is silent.

The source loses power in a move. The administrator starts the domain on a host whose daemon is down.
There is no race: that can be any time before the source returns. In the control that daemon runs.
"""

# Slow: it waits 30 s for a move file that rightly stays.


import time

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    THIRD,
    ask,
    boot,
    drain_held,
    is_live,
    run,
    runs_on,
    say,
    watch,
    within,
)
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    watch(lab, "web")
    fleet.start(SOURCE, "web", autostart=True)
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    if not CONTROL:
        lab.command("strike", "kill", THIRD)
        wait_for(lambda: not is_live(lab, THIRD))
    fleet.connection(THIRD).defineXML(lab.gangway("vm", "definition", "web").stdout).create()
    if CONTROL:
        wait_for(lambda: any(vm["host"] == THIRD for vm in ask(lab, "vm", "list")))
    time.sleep(3)  # the coordinator stores such a sighting once a second

    boot(fleet, SOURCE)
    within(30, lambda: not move_files(lab))
    if within(8, lambda: len(runs_on(fleet, "web")) > 1):
        say(*(line for line in fleet.log(SOURCE).splitlines() if "starting it" in line))
        raise Bug(f"web runs on {runs_on(fleet, 'web')}")
    return f"web runs on {runs_on(fleet, 'web')}"


run(case)
