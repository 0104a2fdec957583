"""A destination loses power while the drain is still open, and nobody confirms that.
The coordinator has missed that host, but the drain exits with 0, and names neither it nor its domain.

In the control another host of that rack loses power, which has no guest.
"""

# Breaks: E4

from faults_lab import Bug, CONTROL, SOURCE, ask, drain_held, run, runs_on, say, watch
from domains import Fleet
from harness import wait_for


def case(lab):
    fleet = Fleet(lab, hosts=(2, 4))
    watch(lab, "db")
    fleet.start(SOURCE, "web")
    fleet.start("r01-h02", "db")
    fleet.wait_until_listed({"web": SOURCE, "db": "r01-h02"})
    for name in ("web", "db"):
        lab.gangway("vm", "label", name, "--group", "both")
    lab.gangway("group", "set", "both", "--separate-hosts")
    with drain_held(lab, "db", "resumed") as (drain, end):
        wait_for(lambda: ask(lab, "drains", "list")[0]["moves"]["committed"] == 1, 30)
        (host,) = runs_on(fleet, "web")
        assert host != end
        idle = next(
            each for each in fleet.uris if each.startswith("r02") and each not in (host, end)
        )
        fleet.cut_power(idle if CONTROL else host, confirm=False)
        wait_for(lambda: not all(each["live"] for each in ask(lab, "host", "list")))
    status = drain.wait(120)
    say(drain.said()[-900:])
    if status == 0 and not runs_on(fleet, "web") and "web" not in drain.said():
        raise Bug(
            f"web went down with {host}, which is silent; the drain then exited with 0, and did not name it"
        )
    return f"the drain exited with {status}; web runs on {runs_on(fleet, 'web')}"


run(case)
