"""r02 is drained into r01, and then r01 is drained too. `uncordon r01 r02 --return` takes r02's guest to
r01, where it was only parked, and exits with 0. The name that sorts first wins.
Control: the same with the racks' names exchanged."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    home, stopover = ("r02", "r01") if WITH_TRIGGER else ("r01", "r02")
    with site((1, 1, 1)) as fleet:
        fleet.populate(db=f"{home}-h01")
        fleet.must("drain", home, "--to", stopover, *PAUSE)
        fleet.must("drain", stopover, *PAUSE)
        status, _ = fleet.run("uncordon", home, stopover, "--return", *PAUSE)
        host = fleet.active()["db"]
        if status == 0 and host != f"{home}-h01":
            return True, f"db came from {home}-h01; the return put it on {host}, and exited with 0"
        return False, f"db is on {host}, and the command exited with {status}"


judge(case)
