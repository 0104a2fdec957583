"""Copies of all members' directories are put back, from a time when r01 was drained and off. It runs a
guest again. No host can reach the control hosts, so none disputes that store. It must not call r01 safe.
With `control`, the two hosts of r02 can reach them.
"""

# Slow: it waits for two probations, and takes about a minute.

from restore_lab import Bug, IS_CONTROL, Site, run, within
from common import hosts_with
from harness import scenario, vms, wait_for
from steps import all_live
from storage_lab import await_marks, copy_store

HOSTS, OTHERS = ("r01-h01", "r01-h02"), ("r02-h01", "r02-h02")


def case(lab):
    lab.up(scenario(vms(count=1, memory="16KiB", dirty="0kB/s"), hosts=(2, 2)))
    site = Site(lab)
    drain = site.ask("drain", "r01", "--max-pause", "60s")["id"]
    lab.command("strike", "power-loss", "r01")
    for host in HOSTS:
        wait_for(lambda: site.gangway("host", "confirm-off", host, "--stays-off").returncode == 0)
    copy_store(lab, "live", "backup")

    lab.command("undo", "power-loss")
    all_live(lab, 4)
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    await_marks(lab, *HOSTS, *OTHERS)
    for rack in ["r01"] if IS_CONTROL else ["r01", "r02"]:
        lab.command("strike", "partition", rack)
    copy_store(lab, "backup", "live")
    report = lambda: site.gangway("drains", "report", drain)
    wait_for(lambda: report().returncode in (0, 3))
    is_safe = within(25, lambda: report().returncode == 0)
    assert hosts_with(lab, "web-0001")[0] in HOSTS
    if is_safe:
        raise Bug(f"a guest runs in r01, and the report says: {report().stdout.splitlines()[-1]}")
    return f"r01 is not called safe, and {sorted(site.disputing())} dispute the store"


run(case)
