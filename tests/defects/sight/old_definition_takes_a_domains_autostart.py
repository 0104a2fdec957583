"""A source returns from a loss of power. Its domain stays down, and has lost its autostart.

`virsh migrate --live --persistent` once brought the domain from r03-h01, and so left a shut-off
definition there, with no autostart. The control gives that migration `--undefinesource`.
"""


import time

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    THIRD,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    virsh_migrate,
    watch,
    within,
)
from domains import Fleet
from harness import wait_for
from virt import Copy, move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    watch(lab, "web")
    domain = virsh_migrate(fleet, fleet.start(THIRD, "web"), SOURCE, undefine=CONTROL)
    domain.setAutostart(True)
    uuid = domain.UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused", "--to", "r02"):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("drains", "cancel")
    wait_for(lambda: "fell silent" in (last_error(lab, uuid) or ""))
    time.sleep(3)  # the coordinator looks for other holders once a second
    boot(fleet, SOURCE)
    within(30, lambda: not move_files(lab))
    if within(10, lambda: fleet.copy(SOURCE, "web") == Copy("running", True, True)):
        return "web has started at its source, and has its autostart"
    attempt(lab, "events")
    if move_files(lab) and "vm settle" in (last_error(lab, uuid) or ""):
        return "the move is unsettled, and `vm list` says what to do"
    raise Bug(
        f"all hosts are back, and have {fleet.copies('web')}; `vm list` says {last_error(lab, uuid)!r}"
    )


run(case)
