"""A domain with a TPM has run at its destination, which loses power before it has described the domain.
The source is uncordoned. The domain must wait for its own host, where its TPM is."""

# Breaks: B4 H4

from common import attempt
from disk_jobs import disk_xml
from domains import TPM
from harness import wait_for
from small import A, arriving_qemu, held_at, image, run, soon, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "win")
    fleet.start(A, "win", devices=TPM + disk_xml(image(lab.layout.guests / "volume")))
    fleet.wait_until_listed({"win": A})
    certificate = fleet.tpm_certificate(A, "win")
    with held_at(lab, "win", "resumed") as arrive:
        start_drain(lab, "r01", "--detach")
        arrive()
        host = arriving_qemu(lab, "win")[1]
        fleet.cut_power(host)
    attempt(lab, "drains", "cancel")
    wait_for(lambda: attempt(lab, "uncordon", "r01")[0] == 0)
    boots = lambda: [line["host"] for line in lab.log("win") if line["event"] == "start"][1:]
    if not soon(boots, 25):
        print(lab.vms()["win"])
        lab.command("undo")
    booted_on = wait_for(boots, 120)[0]
    has_it = fleet.tpm_certificate(booted_on, "win") == certificate
    return booted_on != host or not has_it, f"it was booted on {booted_on}; same keys: {has_it}"


run(case, tpms=True)
