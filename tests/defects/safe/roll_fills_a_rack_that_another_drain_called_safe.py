"""A roll lifts the cordon of a drain that was given after the roll's own, and fills that rack.

While the roll's --check of r01 runs, somebody else runs `gangway drain r01 --reason ...`, and is told
that it is safe to switch off. No fault is needed. In the control that drain comes just after the
roll's uncordon.
"""


from faults_lab import Bug, CONTROL, PAUSE, attempt, run, runs_on, say, spawn, within
from domains import Fleet
from harness import wait_for


def case(lab):
    fleet = Fleet(lab, hosts=(2, 2, 2))
    fleet.start("r02-h01", "db")
    fleet.wait_until_listed({"db": "r02-h01"})
    check = f"cd {lab.folder}; touch $GANGWAY_RACK; until [ -e go ]; do sleep 0.1; done"
    roll = spawn(
        lab, "roll", "r01", "r02", "--reboots=false", "--run", "true", "--check", check, *PAUSE
    )
    wait_for((lab.folder / "r01").exists)
    if CONTROL:
        (lab.folder / "go").touch()
        wait_for(lambda: any(event["text"] == "is done" for event in lab.events("r01")))
    status, said = attempt(lab, "drain", "r01", "--reason", "replacing its power strip", *PAUSE)
    if status != 0:
        return f"the second drain exited with {status}"
    (lab.folder / "go").touch()
    within(40, lambda: roll.poll() is not None)
    say(roll.said())
    attempt(lab, "events")
    if any(host.startswith("r01") for host in runs_on(fleet, "db")):
        raise Bug(
            f"`drain r01` exited with 0, no person has uncordoned r01, and db runs on {runs_on(fleet, 'db')}"
        )
    return f"r01 stayed empty; db runs on {runs_on(fleet, 'db')}"


run(case)
