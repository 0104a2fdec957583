"""A backup is accepted while only one host is on, which is then switched off. The backup is restored again, and accepted
for the others. A host is added. The store is lost, and the backup accepted while the added host is silent and the first is
back. Its rack must not be called safe. With `control` the revisions of the first restore did not go higher.
"""

# Slow: accepted_store_test.cc has the same case in a second.

# Breaks: E1, G2

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, last_line
from peer import message_types
from storage_lab import await_marks, etcdctl
from test_wrong_store import disputing

FIRST, ADDED = "r02-h02", "r03-h02"
REST = ["r01-h01", "r02-h01", "r03-h01"]


def exchange(lab, save_as, put_back):
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
    for name in CONTROL:
        store = Path(lab.hosts()[name]["data_dir"], "store")
        shutil.copytree(store, lab.folder / save_as / name)
        shutil.rmtree(store)
        shutil.copytree(lab.folder / put_back / name, store)
    for name in CONTROL:
        lab.command("undo", "power-loss", name)


def saved_era(lab, host):
    both = Path(lab.hosts()[host]["data_dir"], "store-mark").read_bytes()
    return message_types()["StoreMark"].FromString(both[: len(both) // 2]).era


def age(lab):
    """As the heartbeats of an hour do."""
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: etcdctl(lab, "control-1", "put", "~age", n), range(600)))


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 2))) as lab:
        live = lambda: sum(host["live"] for host in ask(lab, "host", "list"))
        store = ask(lab, "status")["store_id"]
        lab.command("strike", "kill", ADDED)  # the lab has started it already
        wait_for(lambda: attempt(lab, "host", "forget", ADDED)[0] == 0)
        Path(lab.hosts()[ADDED]["data_dir"], "store-mark").unlink(missing_ok=True)  # as a new host
        exchange(lab, "backup", "backup")
        wait_for(lambda: live() == 4)
        await_marks(lab, FIRST, *REST)

        for host in REST:
            lab.command("strike", "kill", host)
        exchange(lab, "real", "backup")
        wait_for(lambda: disputing(lab) == [FIRST])
        if WITH_TRIGGER:
            age(lab)
        era = saved_era(lab, FIRST)
        lab.gangway("store", "accept", store)
        wait_for(lambda: not disputing(lab) and saved_era(lab, FIRST) != era)
        lab.command("strike", "kill", FIRST)

        exchange(lab, "accepted", "backup")
        for host in REST:
            lab.command("undo", "kill", host)
        wait_for(lambda: len(disputing(lab)) == 3)
        lab.gangway("store", "accept", store)
        wait_for(lambda: live() == 3 and not disputing(lab))
        lab.command("undo", "kill", ADDED)
        wait_for(lambda: live() == 4)
        if not WITH_TRIGGER:
            age(lab)
        lab.gangway("vm", "list")
        await_marks(lab, *REST)
        lab.command("strike", "kill", ADDED)

        exchange(lab, "lost", "backup")
        lab.command("undo", "kill", FIRST)
        wait_for(lambda: len(disputing(lab)) == 4)
        lab.gangway("store", "accept", store)
        wait_for(lambda: live() == 4 and not disputing(lab))
        status, line = last_line(lab, "drain", "r03")
        return (
            status == 0,
            f"with {ADDED} unknown and silent, a drain of its rack exits with {status}: {line}",
        )


judge(case)
