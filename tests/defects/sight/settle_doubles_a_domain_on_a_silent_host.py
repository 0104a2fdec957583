"""`vm settle` defines a second copy of a domain that runs on a silent third host, and says to start it.

The source loses power in a move. The administrator starts the domain on a third host, and the
coordinator sees it there. That host's daemon dies, and the coordinator changes. `vm list` then says
that the domain is down, and gives a command. The control does not change the coordinator.
"""


import time

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    THIRD,
    ask,
    attempt,
    change_coordinator,
    drain_held,
    is_live,
    last_error,
    run,
    runs_on,
    starts,
    watch,
    within,
)
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    watch(lab, "web")
    uuid = fleet.start(SOURCE, "web", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused", "--to", "r02") as (drain, end):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    fleet.connection(THIRD).defineXML(lab.gangway("vm", "definition", "web").stdout).create()
    wait_for(lambda: any(vm["host"] == THIRD for vm in ask(lab, "vm", "list")))
    time.sleep(3)  # the coordinator stores such a sighting once a second

    lab.command("strike", "kill", THIRD)
    wait_for(lambda: not is_live(lab, THIRD))
    if not CONTROL:
        change_coordinator(lab)
    fleet.wait_until_live([end])
    advice = within(20, lambda: "vm settle" in (text := last_error(lab, uuid) or "") and text)
    attempt(lab, "vm", "list")
    status, _ = attempt(lab, "vm", "settle", "web", "--on", end)
    if (
        fleet.copy(end, "web")
        and starts(fleet.domain(end, "web"))
        and len(runs_on(fleet, "web")) > 1
    ):
        raise Bug(
            f"`vm list` said {advice!r}. That exited with {status}, and web runs on {runs_on(fleet, 'web')}"
        )
    return f"`vm settle` exited with {status}, and web runs on {runs_on(fleet, 'web')}"


run(case)
