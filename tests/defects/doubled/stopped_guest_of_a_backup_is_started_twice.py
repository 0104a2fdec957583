"""A guest's host has lost power, and the guest waits for room when the backup is taken. A rack is added for
it, and it starts there. The store is lost, and the backup is accepted while the daemon of the guest's host
is down. Only a guest that is stopped after the acceptance waits for hosts that the backup lacks, so this
one is started a second time. With `control` the backup is taken before the loss of power.
"""

# Breaks: A5, C1

from common import ask, attempt, confirm_off, hosts_with, lab_up
from harness import scenario, vms, wait_for
from ops import B, B2, WITH_TRIGGER, judge, within
from storage_lab import await_marks, copy_store
from test_wrong_store import disputing

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2)), "--witness") as lab:
        vm = lambda: lab.vms()[GUEST]
        source = vm()["host"]
        (neighbour,) = {"r01-h01", "r01-h02"} - {source}
        for host in (B, B2):  # the lab has started r02 already
            lab.command("strike", "kill", host)
        for host in (B, B2):
            wait_for(lambda: attempt(lab, "host", "forget", host)[0] == 0)
        lab.gangway("cordon", neighbour)
        if not WITH_TRIGGER:
            copy_store(lab, "live", "backup")
        lab.command("strike", "power-loss", source)
        wait_for(lambda: "room" in vm()["last_error"])
        if WITH_TRIGGER:
            copy_store(lab, "live", "backup")
        lab.command("undo", "kill")
        wait_for(lambda: vm()["state"] == "running" and vm()["host"] in (B, B2))
        wait_for(lambda: sum(host["live"] for host in ask(lab, "host", "list")) == 3)
        await_marks(lab, neighbour, B, B2)
        lab.command("strike", "kill", vm()["host"])
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 2)
        print("before the acceptance:", vm()["state"])
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        confirm_off(lab, source)

        assert hosts_with(lab, GUEST)
        within(30, lambda: len(hosts_with(lab, GUEST)) > 1)
        print("vm list:", {key: vm()[key] for key in ("host", "state", "last_error")})
        return len(hosts_with(lab, GUEST)) > 1, f"the guest runs on {hosts_with(lab, GUEST)}"


judge(case)
