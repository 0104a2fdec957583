"""A backup of the store is taken. Later a rack is added, a host is drained into it, and is switched off.
The store is lost, and the backup is restored and accepted, while the daemon of the guest's real
host is down. The backup does not know that host, so nothing waits for it, and the guest is booted
a second time. With `control` the rack was added before the backup.
"""

# Breaks: A5, C1

import sys

from common import ask, attempt, confirm_off, hosts_with, lab_up
from harness import scenario, vms, wait_for
from ops import B, B2, all_live, judge, within
from storage_lab import await_marks, copy_store
from test_wrong_store import disputing

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2))) as lab:
        source = lab.vms()[GUEST]["host"]
        (neighbour,) = {"r01-h01", "r01-h02"} - {source}
        if "control" not in sys.argv:  # the lab has started r02 already
            for host in (B, B2):
                lab.command("strike", "kill", host)
            for host in (B, B2):
                wait_for(lambda: attempt(lab, "host", "forget", host)[0] == 0)
        copy_store(lab, "live", "backup")
        lab.command("undo", "kill")
        all_live(lab, 4)
        lab.drain(source, "--to", "r02")
        home = lab.vms()[GUEST]["host"]
        assert home in (B, B2)
        await_marks(lab, neighbour, B, B2)
        lab.command("strike", "power-loss", source)
        lab.command("strike", "kill", home)
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 2)
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        confirm_off(lab, source)
        assert home in hosts_with(lab, GUEST)
        within(40, lambda: len(hosts_with(lab, GUEST)) > 1)
        print("vm list:", {key: lab.vms()[GUEST][key] for key in ("host", "state", "last_error")})
        return len(hosts_with(lab, GUEST)) > 1, f"the guest runs on {hosts_with(lab, GUEST)}"


judge(case)
