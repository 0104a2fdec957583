"""The store is lost twice, and a host is off through both losses. Between them a host is added, which is silent at the
second acceptance, so no place is safe. The host that was off returns, and the acceptance is repeated. Its mark is of the
FIRST lost store, whose revisions went higher. The wait must stay. With `control` they did not go higher.
"""

# Slow: accepted_store_test.cc has the same case in a second.

# Breaks: E1, G2

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge, last_line
from storage_lab import await_marks, copy_store, etcdctl
from test_wrong_store import disputing

OFF, ADDED = "r02-h02", "r03-h02"
OTHERS = "r01-h01", "r02-h01", "r03-h01"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 2))) as lab:
        live = lambda: sum(host["live"] for host in ask(lab, "host", "list"))
        store = ask(lab, "status")["store_id"]

        def age():  # as the heartbeats of an hour do
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(lambda n: etcdctl(lab, "control-1", "put", "~age", n), range(600)))

        def lose_and_accept(hosts):
            copy_store(lab, "backup", "live")
            wait_for(lambda: len(disputing(lab)) == hosts)
            lab.gangway("store", "accept", store)
            wait_for(lambda: live() == hosts and not disputing(lab))

        lab.command("strike", "kill", ADDED)  # the lab has started it already
        wait_for(lambda: attempt(lab, "host", "forget", ADDED)[0] == 0)
        Path(lab.hosts()[ADDED]["data_dir"], "store-mark").unlink(missing_ok=True)  # as a new host
        copy_store(lab, "live", "backup")
        wait_for(lambda: live() == 4)
        if WITH_TRIGGER:
            age()
        await_marks(lab, *OTHERS, OFF)
        lab.command("strike", "power-loss", OFF)
        wait_for(lambda: live() == 3)
        lose_and_accept(3)

        copy_store(lab, "live", "backup")
        lab.command("undo", "kill")
        wait_for(lambda: ADDED in disputing(lab) or live() == 4)
        if disputing(lab):
            raise AssertionError("the added host disputes")
        if not WITH_TRIGGER:
            age()
        await_marks(lab, *OTHERS, ADDED)
        lab.command("strike", "kill", ADDED)
        lose_and_accept(3)
        wait_for(lambda: "other hosts" in last_line(lab, "drain", "r03")[1], 30)

        lab.command("undo", "power-loss", OFF)
        wait_for(lambda: disputing(lab) == [OFF])
        lab.gangway("store", "accept", store)
        wait_for(lambda: live() == 4 and not disputing(lab))
        status, line = last_line(lab, "drain", "r03")
        return (
            status == 0,
            f"with {ADDED} unknown and silent, a drain of its rack exits with {status}: {line}",
        )


judge(case)
