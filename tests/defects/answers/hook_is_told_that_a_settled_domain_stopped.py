"""A destination is lost at the handover, and the domain is started on a third host and settled there. The
source's `after_move` is told that it has stopped. In the control it is only defined there.
"""

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, run, watch
from common import confirm_off
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    log = lab.folder / "hooks.log"
    note = f'echo "$GANGWAY_OUTCOME $GANGWAY_HOST" >> {log}'
    fleet.configure([SOURCE], "hooks", after_move=["/bin/sh", "-c", note])
    watch(lab, "web")
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "committed", "--to", "r02") as (_, end):
        fleet.cut_power(end, confirm=False)
    domain = fleet.connection(THIRD).defineXML(lab.gangway("vm", "definition", "web").stdout)
    if not CONTROL:
        domain.create()
    confirm_off(lab, end)
    assert attempt(lab, "vm", "settle", "web", "--on", THIRD)[0] == 0
    wait_for(lambda: SOURCE not in move_files(lab))
    told = log.read_text().splitlines()[-1].split()
    if told != (["stopped"] if CONTROL else ["moved", THIRD]):
        raise Bug(f"the hook was told {told}")
    return f"the hook was told {told}"


run(case)
