"""A backup of the store is taken. Later a rack is added, a host is drained into it, and is switched off.
The store is lost, and the backup is restored and accepted, while the daemon of the domain's real
host is down. The backup does not know that host, so nothing waits for it, and the domain is booted
a second time. With `control` the rack was added before the backup.
"""

# Breaks: A5, C1, H4

import shutil
import sys
from pathlib import Path

from common import ask, attempt
from harness import wait_for
from small import A, A2, B, B2, CONTROL, run, soon
from storage_lab import await_marks
from test_wrong_store import disputing


def copy_store(lab, source, target):
    """The control hosts lose power meanwhile."""
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
    for name in CONTROL:
        places = {"live": Path(lab.hosts()[name]["data_dir"], "store"), "backup": lab.folder / name}
        shutil.rmtree(places[target], ignore_errors=True)
        shutil.copytree(places[source], places[target])
    for name in CONTROL:
        lab.command("undo", "power-loss", name)


def live(lab):
    return {host["name"] for host in ask(lab, "host", "list") if host["live"]}


def case(lab, fleet):
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    if "control" not in sys.argv:  # the lab has started r02 already
        for host in (B, B2):
            lab.command("strike", "kill", host)
        for host in (B, B2):
            wait_for(lambda: attempt(lab, "host", "forget", host)[0] == 0)
    copy_store(lab, "live", "backup")
    lab.command("undo", "kill")
    wait_for(lambda: live(lab) == {A, A2, B, B2})

    fleet.drain(A, "--to", "r02")
    home = lab.vms()["db"]["host"]
    assert home in (B, B2)
    await_marks(lab, A2, B, B2)
    fleet.cut_power(A)
    lab.command("strike", "kill", home)
    copy_store(lab, "backup", "live")
    wait_for(lambda: len(disputing(lab)) == 2)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])

    running = lambda: [host for host, copy in fleet.copies("db").items() if copy.state == "running"]
    assert home in running()
    soon(lambda: len(running()) > 1, 40)
    print("vm list:", {key: lab.vms()["db"][key] for key in ("host", "state", "last_error")})
    return len(running()) > 1, f"the domain runs on {running()}"


run(case, hosts=(2, 2))
