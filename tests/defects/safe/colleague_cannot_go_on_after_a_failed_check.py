"""Alice's roll has stopped at a failed check, and Bob goes on with it. The manual says that the rack stays
cordoned for her "unless they give `--ran RACK`". But `Roller::take_over()` refuses that option unless the
rack is at the step RUNNING. Without it, her new cordon keeps the guest from returning, and stops the roll.
Control: it is her command that has failed."""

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
        roll = ["roll", "r01", "--reboots=false", "--return", *PAUSE]
        failing = ["--run", "true", "--check", "false"] if WITH_TRIGGER else ["--run", "false"]
        assert "It has cordoned r01" in fleet.run(*roll, *failing)[1]
        repeat = [BIN / "gangway", "--config", bobs, *roll, "--run", "true", "--ran", "r01"]
        status = subprocess.call(repeat)
        there = fleet.active("r01")
        return status != 0 or not there, f"Bob's roll exited with {status}, and r01 has {there}"


judge(case)
