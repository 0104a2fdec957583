"""After the backup one host goes off, another is added, and a guest is restarted on the added one. The backup
is accepted while that host's daemon is down, and the guest rightly waits. Then the host that was off returns,
and the acceptance is repeated for it, as store.md says. Its older mark replaces the note of which hosts the
lost store had, so the guest is started a second time. With `control` that host goes off only after the
other was added.
"""

# Breaks: A5, C1

from common import ask, attempt, confirm_off, hosts_with, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge, within
from storage_lab import await_marks, copy_store
from test_wrong_store import disputing

GUEST = "web-0001"
ADDED, OFF, OTHER = "r02-h01", "r02-h02", "r02-h03"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 3)), "--witness") as lab:
        vm = lambda: lab.vms()[GUEST]
        source = vm()["host"]
        (neighbour,) = {"r01-h01", "r01-h02"} - {source}
        lab.command("strike", "kill", ADDED)  # the lab has started it already
        wait_for(lambda: attempt(lab, "host", "forget", ADDED)[0] == 0)
        copy_store(lab, "live", "backup")
        wait_for(lambda: sum(host["live"] for host in ask(lab, "host", "list")) == 4)
        lab.gangway("cordon", neighbour, OFF, OTHER)
        await_marks(lab, OFF)
        if WITH_TRIGGER:
            lab.command("strike", "power-loss", OFF)
        lab.command("undo", "kill")
        lab.command("strike", "power-loss", source)
        wait_for(lambda: vm()["state"] == "running" and vm()["host"] == ADDED)
        await_marks(lab, neighbour, OTHER)
        if not WITH_TRIGGER:
            await_marks(lab, OFF)
            lab.command("strike", "power-loss", OFF)
        lab.command("strike", "kill", ADDED)
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 2)
        store = ask(lab, "status")["store_id"]
        lab.gangway("store", "accept", store)
        confirm_off(lab, source, OFF)
        wait_for(lambda: "the same hosts" in vm()["last_error"])

        assert hosts_with(lab, GUEST) == [ADDED]
        lab.command("undo", "power-loss", OFF)
        wait_for(lambda: disputing(lab) == [OFF])
        lab.gangway("store", "accept", store)
        confirm_off(lab, source)
        within(30, lambda: len(hosts_with(lab, GUEST)) > 1)
        print("vm list:", {key: vm()[key] for key in ("host", "state", "last_error")})
        return len(hosts_with(lab, GUEST)) > 1, f"the guest runs on {hosts_with(lab, GUEST)}"


judge(case)
