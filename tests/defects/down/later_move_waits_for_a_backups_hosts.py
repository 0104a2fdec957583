"""A backup of the store is accepted. It has one host more than the lost store: a retired one, which had been
forgotten since. LATER a drain begins, and its destination loses power before the commit. The guest must go on from its
paused instance, since that move is newer than the backup. With `control` the retired host is forgotten again first.
"""

# Breaks: A4, A6, C8

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge, last_line, within
from storage_lab import await_marks, copy_store
from test_commit import GUEST, resumed_in_a_drain
from test_wrong_store import disputing

RETIRED = "r01-h02"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2))) as lab:
        live = lambda: [host["name"] for host in ask(lab, "host", "list") if host["live"]]
        assert lab.vms()[GUEST]["host"] != RETIRED
        copy_store(lab, "live", "backup")
        wait_for(lambda: len(live()) == 4)
        lab.command("strike", "power-loss", RETIRED)
        wait_for(lambda: attempt(lab, "host", "forget", RETIRED)[0] == 0)
        await_marks(lab, "r01-h01", "r02-h01", "r02-h02")
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 3)
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        wait_for(lambda: len(live()) == 3 and not disputing(lab))
        lab.gangway("host", "confirm-off", RETIRED)
        if not WITH_TRIGGER:
            wait_for(lambda: attempt(lab, "host", "forget", RETIRED)[0] == 0)
            wait_for(lambda: "are known again" in lab.gangway("events").stdout)
        with resumed_in_a_drain(lab):
            destination = lab.log(GUEST)[-1]["host"]
            lab.command("strike", "power-loss", destination)
        lines = len(lab.log(GUEST))
        lab.command("undo", "power-loss", destination)
        runs = lambda: any(line["event"] == "resume" for line in lab.log(GUEST)[lines:])
        if within(45, runs):
            return False, "the guest runs again"
        print(lab.vms()[GUEST])
        print(lab.gangway("status").stdout, lab.gangway("drains", "list").stdout)
        print("vm reboot:", last_line(lab, "vm", "reboot", GUEST, timeout=10))
        return (
            True,
            f"45 s after its destination's reboot the guest is still frozen; vm list says {lab.vms()[GUEST]['state']}",
        )


judge(case)
