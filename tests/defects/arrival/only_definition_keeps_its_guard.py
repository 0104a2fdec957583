"""A destination's daemon dies just as a domain has resumed there. The administrator migrates the
domain on with its definition, to a host whose daemon is down too, and stops it there. The daemons
return, and the domain is started again. The first source must give up its definition, since the
domain is defined where it runs. With `control`, the domain is not stopped."""

# Open: a new record does not know of the definition that an earlier one has left.
# Breaks: H3

import sys

from harness import wait_for
from small import A, B, B2, MIGRATE, arriving_qemu, definitions, end_of, held_at, run, soon
from small import start_drain, with_breakpoints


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
    lab.command("strike", "kill", other)
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, MIGRATE)
    if "control" not in sys.argv:
        fleet.domain(other, "web").destroy()
    lab.command("undo", "kill")
    print(end_of(lab, drain, 60))
    if "control" not in sys.argv:
        wait_for(lambda: not lab.vms())
        fleet.domain(other, "web").create()
    wait_for(lambda: fleet.running() == {"web": other})
    is_single = soon(lambda: definitions(fleet, "web") == [other], 20)
    return not is_single, f"its copies: {fleet.copies('web')}"


run(case)
