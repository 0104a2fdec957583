"""Alice's roll has called r01 safe, and her command has failed. She cancels the roll, which keeps its
cordon, and goes on by hand. That cordon "counts as that of whoever started the roll". But only the roll's
record says who that is, and Bob's next 20 rolls of other racks have it dropped. His `uncordon` then lifts
her cordon with no word, and a guest enters. Control: he runs one roll."""

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site
from harness import BIN
from https import issue


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r02-h01")
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
        (bobs := lab.folder / "bob.toml").write_text(config)
        command = [BIN / "gangway", "--config", bobs]
        bob = lambda *words: subprocess.call([*command, *words], stdout=subprocess.DEVNULL)
        assert (
            "It has cordoned r01"
            in fleet.run(
                "roll", "r01", "--reboots=false", "--reboots=false", "--run", "false", *PAUSE
            )[1]
        )
        fleet.run("rolls", "cancel")
        assert bob("uncordon", "r01") == 1
        for _ in range(21 if WITH_TRIGGER else 1):
            assert bob("roll", "r03", "--reboots=false", "--reboots=false", "--run", "true") == 0
        status = bob("uncordon", "r01")
        bob("vm", "move", "db", "--to", "r01-h01", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Alice"
        return True, f"Bob's uncordon exited with {status}, and r01 got {there}"


judge(case)
