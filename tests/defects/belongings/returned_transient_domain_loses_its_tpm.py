"""Gangway has the TPM of a returned transient domain deleted, and `vm settle` gives it a new one.

The destination loses power at the handover. The control's domain is persistent.
"""

from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    drain_held,
    run,
    say,
    start_when_settled,
    watch,
)
from domains import Fleet, TPM, xml
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, tpms=True)
    watch(lab, "web")
    if CONTROL:
        fleet.start(SOURCE, "web", devices=TPM)
    else:
        fleet.connection(SOURCE).createXML(xml("web", devices=TPM))
    fleet.wait_until_listed({"web": SOURCE})
    certificate = fleet.tpm_certificate(SOURCE, "web")

    with drain_held(lab, "web", "committed") as (drain, destination):
        fleet.cut_power(destination)  # the lab runs `host confirm-off`
    drain.wait(120)
    wait_for(lambda: SOURCE not in move_files(lab))
    say(*(event["text"] for event in lab.events("web") if event["kind"] == "returned"))
    files = (lab.layout.host(SOURCE).libvirt / "lib/libvirt").rglob("*tpm*")
    kept = [file.name for file in files if file.is_file() and certificate in file.read_bytes()]

    status, _ = attempt(lab, "vm", "settle", "web", "--on", SOURCE)
    if fleet.copy(SOURCE, "web"):
        assert start_when_settled(fleet.domain(SOURCE, "web"))
        if fleet.tpm_certificate(SOURCE, "web") == certificate:
            return "web starts at its source, with its own TPM"
        raise Bug(
            f"`vm settle` exited with {status}, and web boots with a new, empty TPM; "
            f"the source has {len(kept)} copies of the real one"
        )
    if not kept:
        raise Bug("the source has deleted the TPM's state, and has kept no copy")
    return "`vm settle` refused, and the source has a copy of the TPM's state"


run(case)
