"""Bob has drained r01. Alice rolls it, is told that it is safe, and her command fails halfway. The roll
says that it has cordoned r01, so she goes on by hand, and means to add `--ran`. Bob then runs `uncordon
r01 --return`, which is to lift only his own cordon. But `release_cordon()` drops a roll's cordon for
anybody, with no `--force` and no word. The guest returns, the roll's report still says "It has cordoned
r01", and Alice's reboot kills the guest. Control: Alice has used `drain`, and not `roll`."""

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site
from harness import BIN
from https import issue


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r01-h01")
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text()
        (bobs := lab.folder / "bob.toml").write_text(
            config.replace("lab.pem", "bob.pem").replace("lab.key", "bob.key")
        )
        bob = lambda *words: subprocess.call([BIN / "gangway", "--config", bobs, *words, *PAUSE])
        assert bob("drain", "r01") == 0
        if WITH_TRIGGER:
            assert (
                "It has cordoned r01"
                in fleet.run("roll", "r01", "--reboots=false", "--run", "false", *PAUSE)[1]
            )
        else:
            fleet.must("drain", "r01", *PAUSE)
        status = bob("uncordon", "r01", "--return")
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Alice"
        fleet.run("rolls", "report")
        lab.command("strike", "power-loss", "r01", "--no-confirm")
        return True, (
            f"Bob's `uncordon` exited with {status}, and r01 got {there}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)
