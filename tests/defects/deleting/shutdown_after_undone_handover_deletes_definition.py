"""The destination's QEMU dies just at the handover, so the domain runs on at its source, as
documented. The drain is cancelled. Later the administrator shuts the domain down. Gangway then
undefines it.
"""

# Open: expected to fail until this defect is fixed.

import json
import signal
import subprocess
import time

import libvirt
from common import attempt
from gangway_lab import processes
from harness import BIN, wait_for
from small import (
    A,
    A2,
    arriving_qemu,
    definitions,
    held_at,
    logged,
    run,
    soon,
    start_drain,
    with_breakpoints,
)
from virt import Copy, incoming_qemus_held


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web", autostart=True)
    fleet.start(A2, "control", autostart=True)
    fleet.wait_until_listed({"web": A, "control": A2})

    with held_at(lab, "web", "paused") as arrive:
        process = start_drain(lab, A, "--to", "r02")
        arrive()
        pid, destination = arriving_qemu(lab, "web")
        processes.send([pid], signal.SIGSTOP)
    wait_for(lambda: list(lab.layout.host(destination).run_dir.glob("*/hold")))
    lab.command(
        "strike", "pause", "store-quorum"
    )  # so that the QEMU can be killed between loading and resuming
    processes.send([pid], signal.SIGCONT)
    wait_for(lambda: fleet.domain(destination, "web").state()[1] == libvirt.VIR_DOMAIN_PAUSED_USER)
    time.sleep(0.5)
    with incoming_qemus_held(
        lab
    ):  # so that the drain's next attempt cannot finish before the cancel
        processes.kill([pid])
        lab.command("undo", "pause")
        wait_for(lambda: fleet.copy(A, "web").state == "running")
        wait_for(lambda: attempt(lab, "drains", "cancel")[0] == 0)
    process.wait(120)
    print("attempts:", [move["reason"] for move in ask_report(lab)["moves"]])
    lab.gangway("uncordon", A)
    wait_for(lambda: fleet.copies("web") == {A: Copy("running", True, True)})
    fleet.wait_until_listed({"web": A, "control": A2})
    time.sleep(6)

    print("before the shutdown:", fleet.copies("web"))
    fleet.domain(A, "web").destroy()
    fleet.domain(A2, "control").destroy()
    wait_for(lambda: not lab.vms())
    soon(lambda: not definitions(fleet, "web"), 8)
    print(
        "after it:",
        fleet.copies("web"),
        "; a domain that was never moved:",
        fleet.copies("control"),
    )
    logged(fleet, A, "undefining")
    if not definitions(fleet, "web"):
        return True, "stopping the domain made Gangway delete its only definition"
    return False, "the stopped domain is still defined"


def ask_report(lab):
    return json.loads(
        subprocess.run(
            [BIN / "gangway", "--config", lab.layout.client_config, "drains", "report", "--json"],
            capture_output=True,
            text=True,
        ).stdout
    )


run(case, hosts=(2, 2))
