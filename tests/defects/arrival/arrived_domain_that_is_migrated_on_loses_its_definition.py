"""A destination's daemon dies just as a persistent domain has resumed there. The administrator takes
the domain on with `virsh migrate --live`, which neither takes nor removes a definition. The daemon
returns. Some host must still have the domain's definition. If that is the source, it must refuse to
start it, and give it up once the domain is defined where it runs.
With `control`, the daemon dies once the drain has ended."""

import contextlib
import sys

import libvirt
from common import attempt
from harness import wait_for
from small import A, B, B2, MIGRATE, arriving_qemu, definitions, end_of, held_at, run, soon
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
        if "control" not in sys.argv:
            lab.command("strike", "kill", host)
    if "control" in sys.argv:
        assert end_of(lab, drain)[0] == 0
        lab.command("strike", "kill", host)
    other = B2 if host == B else B
    wait_for(lambda: fleet.copies("web")[host].state == "running")
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, ONLY_LIVE)
    lab.command("undo", "kill")
    wait_for(lambda: fleet.running() == {"web": other})
    print(end_of(lab, drain, 60))
    soon(lambda: not definitions(fleet, "web"), 10)
    is_lost = not soon(lambda: definitions(fleet, "web"), 10)
    if is_lost or "control" in sys.argv:
        return is_lost, f"its copies: {fleet.copies('web')}"
    wait_for(lambda: fleet.copies("web")[A].state == "shut off")
    wait_for(lambda: "Its definition stays here" in attempt(lab, "events")[1])
    with contextlib.suppress(libvirt.libvirtError):
        fleet.domain(A, "web").create()
        return True, f"it runs twice: {fleet.copies('web')}"
    domain = fleet.domain(other, "web")
    domain.connect().defineXML(domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE))
    is_single = soon(lambda: definitions(fleet, "web") == [other], 60)
    return not is_single, f"its copies: {fleet.copies('web')}"


run(case)
