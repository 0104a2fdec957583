"""A roll's command is `ssh HOST 'patch; reboot' &`. The roll promises to wait for what the command has
left in the background, but knows such processes only by an inherited pipe, and ssh closes all that it
inherits. So the guest returns, the roll exits with 0, and the reboot then kills the guest. Here ssh's
ProxyCommand stands for the remote work, and no connection is made.
Control: a shell does the same work in the background."""

# Slow: it watches a held rack for 20 s.

from fleet_lab import BIN, PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        lab, folder = fleet.lab, fleet.lab.folder
        fleet.populate(db="r01-h01")
        power = f"{BIN}/gangway-lab %s --dir {lab.layout.root} power-loss r01"
        (folder / "work").write_text(
            f"cd {folder}; touch began; until [ -e go ]; do sleep 0.1; done\n"
            f"({power % 'strike'} --no-confirm && {power % 'undo'}) >work.log 2>&1 && touch ended\n"
        )
        work = f"sh {folder}/work"
        if WITH_TRIGGER:
            work = f"ssh -F /dev/null -o ProxyCommand='{work}' localhost"
        client = fleet.spawn(
            "roll", "r01", "--return", "--reboots=false", "--run", work + " &", *PAUSE
        )
        try:
            wait_for((folder / "began").exists)
            within(20, lambda: client.poll() is not None)
            status, there = client.poll(), fleet.active("r01")
        finally:
            (folder / "go").touch()
        wait_for((folder / "ended").exists)
        client.wait(120)
        print(client.said())
        if there:
            return True, (
                f"while the command's ssh ran, r01 got {there} and the roll exited with {status}; "
                f"after the reboot libvirt has {fleet.active()}"
            )
        assert "db" in fleet.active()
        return False, "r01 stayed empty while that process ran, and db runs"


judge(case)
