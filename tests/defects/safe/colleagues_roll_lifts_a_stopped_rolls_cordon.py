"""Alice's roll has called r01 safe, and her command has failed. She goes on by hand. Its cordon "counts as
that of whoever started the roll", so Bob's `uncordon` is refused. But his own roll of r01, for other work,
is taken for a repeat of hers. It lifts her cordon with no word of her, `db` enters, and her reboot kills
it. Control: Alice has cancelled her roll."""

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site
from harness import BIN
from https import issue


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r01-h01")
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
        (bobs := lab.folder / "bob.toml").write_text(config)
        bob = lambda *words: subprocess.call([BIN / "gangway", "--config", bobs, *words])
        assert (
            "It has cordoned r01"
            in fleet.run("roll", "r01", "--reboots=false", "--run", "false", *PAUSE)[1]
        )
        if not WITH_TRIGGER:
            fleet.must("rolls", "cancel")
        assert bob("uncordon", "r01") == 1
        status = bob("roll", "r01", "--reboots=false", "--run", "true", *PAUSE)
        bob("vm", "move", "db", "--to", "r01-h01", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Alice"
        fleet.cut_power("r01-h01", confirm=False)
        return True, f"Bob's roll exited with {status}, and r01 got {there}"


judge(case)
