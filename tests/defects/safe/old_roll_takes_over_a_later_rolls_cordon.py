"""Alice's roll of r01 and r02 is cancelled: r01's command has failed, and r02's runs on. She uncordons r01.
Bob's roll calls it safe, his command fails, and he goes on by hand. Then her command for r02 ends. That
writes her roll's record, and `owner_of_rolls_cordon()` goes by the latest write. So Bob's cordon counts as
hers: her `uncordon r01 r02` lifts it with no word, and a guest enters.
Control: her command ends before Bob's roll."""

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for
from harness import BIN
from https import issue


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r03-h01")
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
        (bobs := lab.folder / "bob.toml").write_text(config)
        bob = lambda *words: subprocess.call([BIN / "gangway", "--config", bobs, *words])
        command = f"cd {lab.folder}; touch runs-$GANGWAY_RACK; "
        command += "until [ -e go-$GANGWAY_RACK ]; do sleep 0.1; done; [ $GANGWAY_RACK = r02 ]"
        client = fleet.spawn(
            "roll",
            "r01",
            "r02",
            "--at-once",
            "2",
            "--reboots=false",
            "--reboots=false",
            "--run",
            command,
            *PAUSE,
        )
        wait_for(lambda: len(list(lab.folder.glob("runs-*"))) == 2)
        (lab.folder / "go-r01").touch()
        wait_for(lambda: fleet.ask("rolls", "list")[0]["stopped_because"])
        fleet.run("rolls", "cancel")
        fleet.must("uncordon", "r01")

        def end_her_command():
            (lab.folder / "go-r02").touch()
            client.wait(60)

        if not WITH_TRIGGER:
            end_her_command()
        assert bob("roll", "r01", "--reboots=false", "--reboots=false", "--run", "false") == 1
        end_her_command()
        status, _ = fleet.run("uncordon", "r01", "r02")
        fleet.run("vm", "move", "db", "--to", "r01-h01", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Bob's roll"
        return True, f"Alice's uncordon exited with {status}, and r01 got {there}"


judge(case)
