"""Alice has drained r01, which has only a shut-off domain, and was told that it is safe. While she has its
cordon, Bob's `drain --move-definitions` is refused, since she may be switching it off. But
`drained_hosts()` goes by the drains that are kept. After 20 later drains, Bob's command is obeyed.
Control: there are only 5 later drains."""

# Slow: it waits for a drain's record to be dropped.

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within
from harness import BIN
from https import issue


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.start("r01-h01", "db").destroy()
        wait_for(lambda: not fleet.running())
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
        (bobs := lab.folder / "bob.toml").write_text(config)
        command = [BIN / "gangway", "--config", bobs, "drain", "r01", "--move-definitions"]
        fleet.must("drain", "r01", *PAUSE)
        assert subprocess.call(command) == 1
        for _ in range(22 if WITH_TRIGGER else 5):
            fleet.must("drain", "r03", *PAUSE)
        if WITH_TRIGGER:
            within(70, lambda: fleet.ask("drains", "list")[0]["places"] != ["r01"])
        status = subprocess.call(command)
        return status != 1, f"under Alice's cordon, Bob's command exited with {status}"


judge(case)
