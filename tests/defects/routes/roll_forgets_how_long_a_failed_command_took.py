"""--until goes by "the longest drains and commands so far". A command that ended with an error is not
counted, not even after `--ran`. The next rack then starts with far too little of the window left.
Control: the same command exits with 0, and its check fails instead."""

# Slow: its command takes 20 s; roll_test.cc has the rule.

import time

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site

COMMAND, WINDOW = 20, 8  # seconds


def case():
    with site((1, 1)) as fleet:
        fleet.populate(web="r01-h01")
        work = f"touch {fleet.lab.folder}/$GANGWAY_RACK; sleep {COMMAND}"
        roll = ["roll", "r01", "r02", *PAUSE]
        first = (
            ["--reboots=false", "--run", work + "; exit 255"]
            if WITH_TRIGGER
            else ["--reboots=false", "--run", work, "--check", "false"]
        )
        assert fleet.run(*roll, *first)[0] == 1
        began = time.monotonic()
        status, _ = fleet.run(
            *roll,
            "--reboots=false",
            "--run",
            work,
            "--until",
            f"{WINDOW}s",
            *["--ran", "r01"] * WITH_TRIGGER,
        )
        if (fleet.lab.folder / "r02").exists():
            late = time.monotonic() - began - WINDOW
            return (
                True,
                f"r01's command took {COMMAND} s, yet r02 began with {WINDOW} s left, and ended {late:.0f} s late",
            )
        return False, f"r02 was not started; the roll exited with {status}"


judge(case)
