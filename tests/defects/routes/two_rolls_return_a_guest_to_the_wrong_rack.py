"""Two administrators roll r01 and r02, each with --return. The first roll parks db in r02, the second
moves it on. The first brings it home, and the second then takes it away to r02 again. Both exit with 0.
Control: the second roll starts when the first has ended."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1, 1)) as fleet:
        folder = fleet.lab.folder
        fleet.populate(db="r01-h01")
        held = f"cd {folder}; touch $GANGWAY_RACK.ran; until [ -e $GANGWAY_RACK.go ]; do sleep 0.1; done"
        roll = ["--reboots=false", "--run", held, "--return", *PAUSE]
        first = fleet.spawn("roll", "r01", *roll)
        wait_for((folder / "r01.ran").exists)
        other = fleet.active()["db"][:3]
        if not WITH_TRIGGER:
            (folder / "r01.go").touch()
            first.wait(120)
        second = fleet.spawn("roll", other, *roll)
        within(60, lambda: (folder / f"{other}.ran").exists() or second.poll() is not None)
        (folder / "r01.go").touch()
        first.wait(120)
        print("After the first roll:", fleet.active())
        (folder / f"{other}.go").touch()
        second.wait(120)
        print(first.said(), second.said(), sep="\n")
        host = fleet.active()["db"]
        if host != "r01-h01" and (first.returncode, second.returncode) == (0, 0):
            return True, f"db came from r01-h01, and ends on {host}; both rolls exited with 0"
        return False, f"db is on {host}"


judge(case)
