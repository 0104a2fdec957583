"""A domain's destination loses power between the handover and the resume, and returns. Wherever the
domain is then booted, it must have its TPM's keys. With `control`, everything is synced first."""

# Breaks: B4 H4

import os
import sys

from disk_jobs import disk_xml
from domains import TPM
from harness import wait_for
from small import A, arriving_qemu, held_at, image, run, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "win")
    fleet.start(A, "win", devices=TPM + disk_xml(image(lab.layout.guests / "volume")))
    fleet.wait_until_listed({"win": A})
    certificate = fleet.tpm_certificate(A, "win")
    with held_at(lab, "win", "committed") as arrive:
        start_drain(lab, "r01", "--detach")
        arrive()
        if "control" in sys.argv:
            os.sync()
        fleet.cut_power(arriving_qemu(lab, "win")[1])
    lab.command("undo")
    boots = lambda: [line["host"] for line in lab.log("win") if line["event"] == "start"]
    wait_for(lambda: len(boots()) > 1, 120)
    has_it = fleet.tpm_certificate(boots()[1], "win") == certificate
    return not has_it, f"it was booted on {boots()[1]}; it has its keys: {has_it}"


run(case, tpms=True)
