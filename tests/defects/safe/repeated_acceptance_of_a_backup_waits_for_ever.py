"""A host goes off after the backup, and another is added later. The backup is accepted, and all the hosts of
the lost store are known again. The host that was off returns, and the acceptance is repeated for it, as
store.md says. Its old mark lacks the added host, so no place is ever called safe again, although every host
is up. With `control` that host goes off only after the other was added.
"""

# Breaks: B5, E4

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, all_live, judge, last_line
from storage_lab import await_marks, copy_store
from test_wrong_store import await_check_ins, disputing

OFF, ADDED = "r02-h02", "r03-h02"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 2))) as lab:
        live = lambda: sum(host["live"] for host in ask(lab, "host", "list"))
        lab.command("strike", "kill", ADDED)  # the lab has started it already
        wait_for(lambda: attempt(lab, "host", "forget", ADDED)[0] == 0)
        copy_store(lab, "live", "backup")
        wait_for(lambda: live() == 4)
        await_marks(lab, OFF)
        if WITH_TRIGGER:
            lab.command("strike", "power-loss", OFF)
            wait_for(lambda: live() == 3)
        lab.command("undo", "kill")
        wait_for(lambda: ADDED in lab.gangway("host", "list").stdout)
        wait_for(lambda: live() == (4 if WITH_TRIGGER else 5))
        await_marks(lab, "r01-h01", "r02-h01", "r03-h01", ADDED)
        if not WITH_TRIGGER:
            await_marks(lab, OFF)
            lab.command("strike", "power-loss", OFF)
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 4)
        store = ask(lab, "status")["store_id"]
        lab.gangway("store", "accept", store)
        wait_for(lambda: live() == 4 and not disputing(lab))
        wait_for(lambda: "are known again" in lab.gangway("events").stdout)
        await_check_ins(lab)
        lab.gangway("drain", "r03")  # it is safe

        lab.command("undo", "power-loss", OFF)
        wait_for(lambda: disputing(lab) == [OFF])
        lab.gangway("store", "accept", store)
        all_live(lab, 5)
        wait_for(lambda: not disputing(lab))
        await_check_ins(lab)
        print("dry run:", last_line(lab, "drain", "r01", "--dry-run"))
        print("doctor:", last_line(lab, "doctor"))
        print(lab.gangway("status").stdout)
        status, line = last_line(lab, "drain", "r01", "--max-pause", "60s")
        return status != 0, f"with all 5 hosts up, a drain exits with {status}: {line}"


judge(case)
