"""A roll's command starts one host's patch and reboot in the background, and then fails at its next
step. The roll looks for background processes only after a success, so the rack is no longer held. The
roll is repeated, as it advises: a second command runs, the guest returns, and the first command's
reboot kills it. Control: the first command succeeds."""

# Slow: it watches a held rack for 30 s.

from fleet_lab import BIN, PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        lab, folder = fleet.lab, fleet.lab.folder
        fleet.populate(db="r01-h01")
        power = f"{BIN}/gangway-lab %s --dir {lab.layout.root} power-loss r01"
        reboot = f"{power % 'strike'} --no-confirm && {power % 'undo'} && touch ended"
        work = f"(cd {folder}; touch began; until [ -e go ]; do sleep 0.1; done; {reboot})"
        roll = ["roll", "r01", "--return", *PAUSE, "--reboots=false", "--run"]
        first = fleet.spawn(*roll, f"{work} & exit {int(WITH_TRIGGER)}")
        try:
            wait_for((folder / "began").exists)
            within(10, lambda: first.poll() is not None)
            second = fleet.spawn(*roll, "true")
            within(20, lambda: second.poll() is not None)
            status, there = second.poll(), fleet.active("r01")
            print(first.said(), second.said())
        finally:
            (folder / "go").touch()
        wait_for((folder / "ended").exists)
        if there:
            return True, (
                f"while the first command's work ran, r01 got {there} and the repeat exited with "
                f"{status}; after the reboot libvirt has {fleet.active()}"
            )
        assert "db" in fleet.active()
        return False, "r01 stayed empty while that process ran, and db runs"


judge(case)
