"""A host goes down as a roll's check ends, so the roll stops: the host "does not answer". The manual says
that a repeat then "waits and checks again". But the rack is already at the step RETURNING, which
`Roller::take_over()` and `await_hosts()` never leave for CHECKING. So the guest returns to a boot that no
check has seen, and in which the check would fail. Control: the host goes down before the check."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h01"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST)
        begun, go, broken = (lab.folder / name for name in ("begun", "go", "broken"))
        wait = f"touch {begun}; until [ -e {go} ]; do sleep 0.1; done"
        command, check = ("true", wait) if WITH_TRIGGER else (wait, "true")
        words = ["roll", "r01", "--reboots=false", "--return", "--run", command, *PAUSE]
        words += ["--check", f"[ -e {broken} ] && exit 1; {check}"]
        client = fleet.spawn(*words, "--host-timeout", "5s")
        wait_for(begun.exists)
        fleet.cut_power(HOST, confirm=False)
        go.touch()
        assert client.wait(120) == 1 and "does not answer" in client.said(), client.said()
        broken.touch()
        lab.command("undo", "power-loss", HOST)
        fleet.wait_until_live()
        status, said = fleet.run(*words)
        if "its check has failed" in said:
            return False, "the repeat has checked the new boot"
        assert status == 0
        return True, f"no check saw the new boot, and r01 got {fleet.active('r01')}"


judge(case)
