"""A roll's command leaves the reboot to a background process, and ends. Without --reboots the roll
uncordons the rack at once. Control: the command does the same in the foreground."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        folder = fleet.lab.folder
        work = f"(cd {folder}; touch began; until [ -e go ]; do sleep 0.1; done)"
        client = fleet.spawn(
            "roll", "r01", "--reboots=false", "--run", work + " &" * WITH_TRIGGER, *PAUSE
        )
        try:
            wait_for((folder / "began").exists)
            is_open = within(3, lambda: not fleet.ask("rack", "list")[0]["cordoned"])
        finally:
            (folder / "go").touch()
        assert client.wait(120) == 0, client.said()
        return bool(is_open), f"r01 was {'open' if is_open else 'held'} while that process ran"


judge(case)
