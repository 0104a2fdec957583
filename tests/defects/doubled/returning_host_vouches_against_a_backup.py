"""A host loses power, and Gangway boots its domain on another host. The store is lost, and a backup from
before that is accepted while the new host's daemon is down. The first host is switched on again. Its guard
has seen no stop and no migration, so it "vouches" for the domain, and boots it a second time without
waiting for the silent host. With `control` the new host's daemon stays up.
"""

# Breaks: A5, C1, H4

import shutil
import sys
from pathlib import Path

from common import ask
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


def case(lab, fleet):
    running = lambda: [host for host, copy in fleet.copies("db").items() if copy.state == "running"]
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    copy_store(lab, "live", "backup")
    wait_for(lambda: sum(host["live"] for host in ask(lab, "host", "list")) == 4)

    fleet.cut_power(A)
    wait_for(lambda: (vm := lab.vms()["db"])["host"] != A and vm["state"] == "running")
    home = lab.vms()["db"]["host"]
    await_marks(lab, A2, B, B2)
    if "control" not in sys.argv:
        lab.command("strike", "kill", home)
    copy_store(lab, "backup", "live")
    wait_for(lambda: len(disputing(lab)) == (3 if "control" in sys.argv else 2))
    accept = lambda: lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    accept()
    wait_for(lambda: lab.vms()["db"]["last_error"])
    print("while it is off:", lab.vms()["db"]["last_error"])
    assert running() == [home]

    lab.command("undo", "power-loss", A)
    is_live = lambda: any(h["live"] and h["name"] == A for h in ask(lab, "host", "list"))
    wait_for(lambda: is_live() or A in disputing(lab))
    if A in disputing(lab):
        accept()  # "Repeat the command for hosts that were off"
    soon(lambda: len(running()) > 1, 30)
    print("vm list:", {key: lab.vms()["db"][key] for key in ("host", "state", "last_error")})
    return len(running()) > 1, f"the domain runs on {running()}"


run(case, hosts=(2, 2))
