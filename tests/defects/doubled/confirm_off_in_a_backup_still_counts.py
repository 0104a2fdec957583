"""There is no power probe. A backup of the store is taken while B is off for maintenance, and confirmed
so. B returns, and A is drained into it, switched off and confirmed so. The store is lost, and the backup
is restored and accepted, while B's daemon is down. The backup's old `confirm-off` still counts, so
nothing waits for B, and the domain is booted a second time.
With `control` the backup is taken just before B is confirmed off.
"""

# Breaks: A5, C1, H4

import shutil
import sys
from pathlib import Path

from common import ask, attempt
from harness import wait_for
from small import A, A2, B, B2, CONTROL, reconfigure, run, soon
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
    def confirm_off(host):
        wait_for(lambda: attempt(lab, "host", "confirm-off", host)[0] == 0)

    reconfigure(lab, CONTROL, lambda config: config["control"].pop("power_probe"))
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    for host in (B, B2):
        fleet.cut_power(host)
    if "control" in sys.argv:
        copy_store(lab, "live", "backup")
    confirm_off(B), confirm_off(B2)
    if "control" not in sys.argv:
        copy_store(lab, "live", "backup")
    lab.command("undo", "power-loss")
    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))

    fleet.drain(A, "--to", "r02")
    home = lab.vms()["db"]["host"]
    assert home in (B, B2)
    await_marks(lab, A2, B, B2)
    fleet.cut_power(A)
    confirm_off(A)
    lab.command("strike", "kill", home)
    copy_store(lab, "backup", "live")
    wait_for(lambda: len(disputing(lab)) == 2)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    confirm_off(A)  # it is still off

    running = lambda: [host for host, copy in fleet.copies("db").items() if copy.state == "running"]
    assert home in running()
    soon(lambda: len(running()) > 1, 40)
    print("vm list:", {key: lab.vms()["db"][key] for key in ("host", "state", "last_error")})
    return len(running()) > 1, f"the domain runs on {running()}"


run(case, hosts=(2, 2))
