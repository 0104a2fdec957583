"""A rack's hosts do not come back in a roll. The manual's `host forget` gives them up. The roll must go on.

In the control one of the rack's two hosts comes back.
"""


from faults_lab import Bug, CONTROL, SOURCE, attempt, run
from domains import Fleet
from harness import BIN


def case(lab):
    Fleet(lab, hosts=(2, 1, 1))
    gone = [SOURCE] if CONTROL else [SOURCE, "r01-h02"]
    off = f"{BIN}/gangway-lab strike --dir {lab.layout.root} power-loss {SOURCE if CONTROL else 'r01'} --no-confirm"
    work = f"touch {lab.folder}/$GANGWAY_RACK; [ $GANGWAY_RACK != r01 ] || ({off}; sleep 6)"
    roll = ["roll", "r01", "r02", "--reboots=false", "--run", work, "--host-timeout", "5s"]
    assert attempt(lab, *roll)[0] == 1
    for host in gone:
        lab.gangway("host", "confirm-off", host, "--stays-off")
        assert attempt(lab, "host", "forget", host)[0] == 0
    status, said = attempt(lab, *roll)
    if status == 0 or "rolls cancel" in said:
        return f"the repeat exited with {status}"
    without, _ = attempt(lab, *roll[:1], *roll[2:])
    if without == 0:
        return "it goes on without that rack"
    raise Bug(
        f"the repeat exits with {status}: {said[-150:]!r}. Without r01 it exits with {without}"
    )


run(case)
