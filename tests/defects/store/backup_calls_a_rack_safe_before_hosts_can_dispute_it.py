"""In a fleet of domains, a restored backup has no 8 s of probation. It says "safe" before hosts can dispute it.

The backup is from while r01 was drained and off. r01 runs a domain again, and is cut off when the
backup is restored. With `control`, the cluster also has one emulated guest, which has a record.
"""

# Slow: it takes about a minute, and restored_store_test.cc has the same case.

import harness
import json
import time

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run
from domains import Fleet
from harness import wait_for

HOST, OTHERS = "r01-h01", ("r02-h01", "r02-h02")


def case(lab):
    emulated = [harness.vms(count=1, rack="r02", memory="16KiB", dirty="0kB/s")] * IS_CONTROL
    fleet, site = Fleet(lab, guests=emulated), Site(lab)
    fleet.start(HOST, "db")
    wait_for(lambda: fleet.running().get("db") == HOST)
    drain = json.loads(fleet.drain("r01", "--json"))["id"]
    fleet.cut_power(HOST, confirm=False)
    wait_for(lambda: site.gangway("host", "confirm-off", HOST, "--stays-off").returncode == 0)
    backup = site.backup()
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(HOST)
    fleet.wait_until_live()
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    await_marks_of(lab, fleet.uris)
    lab.command("strike", "partition", "r01")

    for attempt in range(1, 4):
        # The other hosts dispute the store after 7 s, which is in time.
        site.restore(backup, meanwhile=lambda: lab.command("strike", "pause", "r02"))
        losses = lambda: sum(fleet.log(host).count("Loading it afresh") for host in CONTROLS)
        wait_for(lambda: losses() > 3 * (attempt - 1))
        found, said = time.monotonic(), None
        while time.monotonic() < found + 7 and not said:
            done = site.gangway("drains", "report", drain, timeout=found + 7.1 - time.monotonic())
            said = done.returncode == 0 and (done.stdout.splitlines()[-1], time.monotonic() - found)
        lab.command("undo", "pause")
        wait_for(lambda: site.disputing() == set(OTHERS))
        if said:
            assert fleet.copy(HOST, "db").state == "running"
            raise Bug(
                f"{said[1]:.1f} s after the control hosts found the backup, `drains report` exited "
                f"with 0 and said '{said[0]}' db runs there. Two hosts disputed the store after "
                f"{time.monotonic() - found:.1f} s"
            )
    return "nothing was called safe before the hosts could dispute the store"


run(case)
