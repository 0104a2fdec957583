"""Somebody starts a domain on a second host by mistake, and destroys it at once. Any time later
its own host loses power. Gangway still believes in the second copy. It does not restart the
domain, erases its record, and takes its autostart away when the host returns.
"""

# Open: expected to fail until this defect is fixed.

import time

from harness import wait_for
from small import A, B, run, soon


def case(lab, fleet):
    definition = fleet.start(A, "web", autostart=True).XMLDesc()
    fleet.start(A, "control", autostart=True)
    fleet.wait_until_listed({"web": A, "control": A})
    mistake = fleet.connection(B).createXML(definition)
    soon(lambda: "the ledger still has it on" in fleet.log(B), 10)
    mistake.destroy()
    time.sleep(12)
    print("before the loss of power:", fleet.copies("web"))
    fleet.cut_power(A)
    wait_for(lambda: fleet.running().get("control", A) != A)
    time.sleep(3)
    print(
        *[
            line
            for line in lab.gangway("events").stdout.splitlines()
            if "web" in line or "control " in line
        ][-2:],
        sep="\n"
    )
    lab.command("undo", "power-loss")
    runs = lambda: any(copy.state == "running" for copy in fleet.copies("web").values())
    wait_for(lambda: A not in fleet.copies("control"))
    soon(runs, 10)
    print("after the host has returned:", fleet.copies("web"), "; vm list:", fleet.running())
    return not runs(), "the domain " + (
        "runs again" if runs() else "runs nowhere, and has lost its autostart"
    )


run(case)
