"""A backup of the store is taken while B is off for maintenance, and confirmed
so. B returns, and A is drained into it, switched off and confirmed so. The store is lost, and the backup
is restored and accepted, while B's daemon is down. The backup's old `confirm-off` still counts, so
nothing waits for B, and the guest is booted a second time.
With `control` the backup is taken just before B is confirmed off.
"""

# Breaks: A5, C1

import sys

from common import ask, confirm_off, hosts_with, lab_up
from harness import scenario, vms, wait_for
from ops import B, B2, all_live, judge, within
from storage_lab import await_marks, copy_store
from test_wrong_store import disputing

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2))) as lab:
        source = lab.vms()[GUEST]["host"]
        (neighbour,) = {"r01-h01", "r01-h02"} - {source}
        lab.command("strike", "power-loss", "r02", "--no-confirm")
        if "control" in sys.argv:
            copy_store(lab, "live", "backup")
        confirm_off(lab, B, B2)
        if "control" not in sys.argv:
            copy_store(lab, "live", "backup")
        lab.command("undo", "power-loss")
        all_live(lab, 4)
        lab.drain(source, "--to", "r02")
        home = lab.vms()[GUEST]["host"]
        assert home in (B, B2)
        await_marks(lab, neighbour, B, B2)
        lab.command("strike", "power-loss", source, "--no-confirm")
        confirm_off(lab, source)
        lab.command("strike", "kill", home)
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 2)
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        confirm_off(lab, source)  # it is still off
        assert home in hosts_with(lab, GUEST)
        within(40, lambda: len(hosts_with(lab, GUEST)) > 1)
        print("vm list:", {key: lab.vms()[GUEST][key] for key in ("host", "state", "last_error")})
        return len(hosts_with(lab, GUEST)) > 1, f"the guest runs on {hosts_with(lab, GUEST)}"


judge(case)
