"""Alice's roll has called r01 safe, and her command has failed. She cancels the roll, which keeps its
cordon, and goes on by hand. That cordon "counts as that of whoever started the roll", so Bob's `uncordon`
is refused. But all rolls share one holder. So Bob's own roll of r01 lifts her cordon with no word, r02's
guest enters, and Alice's reboot kills it. Control: Alice has used `drain`, and not `roll`."""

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
        bob = lambda *words: subprocess.call([BIN / "gangway", "--config", bobs, *words])
        if WITH_TRIGGER:
            assert (
                "It has cordoned r01"
                in fleet.run("roll", "r01", "--reboots=false", "--run", "false", *PAUSE)[1]
            )
            fleet.run("rolls", "cancel", fleet.ask("rolls", "list")[0]["id"])
        else:
            fleet.must("drain", "r01", *PAUSE)
        assert bob("uncordon", "r01") == 1
        status = bob("roll", "r01", "r02", "--reboots=false", "--run", "true", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Alice"
        lab.command("strike", "power-loss", "r01", "--no-confirm")
        return True, (
            f"Bob's roll exited with {status}, and r01 got {there}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)
