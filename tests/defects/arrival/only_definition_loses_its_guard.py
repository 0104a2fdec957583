"""A destination's daemon dies just as a domain has resumed there. The administrator migrates the
domain on, and back again. The daemon returns. The first source must not let the domain start.
With `leave` it is migrated once, and its new host later leaves the cluster. With `control`, neither."""

# Breaks: A5

import contextlib
import sys

import libvirt
from gangway_lab import linux
from harness import BIN, wait_for
from small import A, B, B2, MIGRATE, arriving_qemu, end_of, held_at, run, soon
from small import start_drain, with_breakpoints

ONLY_LIVE = MIGRATE & ~(libvirt.VIR_MIGRATE_PERSIST_DEST | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE)


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "web")[1]
        lab.command("strike", "kill", host)
    other = B2 if host == B else B
    wait_for(lambda: fleet.copies("web")[host].state == "running")
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, ONLY_LIVE)
    wait_for(lambda: "it runs here, but the ledger" in fleet.log(other))
    last = other
    if not {"control", "leave"} & set(sys.argv):
        fleet.domain(other, "web").migrateToURI3(fleet.uris[host], {}, ONLY_LIVE)
        last = host
    lab.command("undo", "kill")
    wait_for(lambda: fleet.running() == {"web": last})
    print(end_of(lab, drain))
    if "leave" in sys.argv:
        wait_for(lambda: lab.vms()["web"]["state"] == "running")
        lab.command("strike", "kill", other)
        files = lab.layout.host(other)
        inside = ["nsenter", f"--net=/run/netns/{lab.hosts()[other]['netns']}", files.enter]
        linux.tool(*map(str, [*inside, BIN / "gangwayd", "--config", files.config, "leave"]))

    def starts():
        with contextlib.suppress(libvirt.libvirtError):
            return fleet.domain(A, "web").create() == 0

    return soon(starts, 15), f"its copies: {fleet.copies('web')}"


run(case)
