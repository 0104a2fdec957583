"""A source loses power in a move, and is not confirmed off. The administrator starts its domain on a host
whose daemon is down. The source returns, and starts it too. In the control that daemon runs.
"""

from faults_lab import Bug, CONTROL, SOURCE, THIRD, boot, drain_held, is_live, last_error, run
from faults_lab import runs_on, watch
from domains import Fleet
from harness import wait_for


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    watch(lab, "web")
    uuid = fleet.start(SOURCE, "web", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused", "--to", "r02"):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("drains", "cancel")
    if not CONTROL:
        lab.command("strike", "kill", THIRD)
        wait_for(lambda: not is_live(lab, THIRD))
    fleet.connection(THIRD).defineXML(lab.gangway("vm", "definition", "web").stdout).create()

    boot(fleet, SOURCE)
    wait_for(lambda: SOURCE in runs_on(fleet, "web") or "does not start it" in str(lab.vms()))
    if len(runs_on(fleet, "web")) > 1:
        raise Bug(f"web runs on {runs_on(fleet, 'web')}")
    return f"web runs once: {last_error(lab, uuid)}"


run(case)
