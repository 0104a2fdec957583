"""A destination's daemon dies just as a domain has resumed there. The administrator takes the domain
on with `virsh migrate --undefinesource`, to a libvirt that Gangway does not manage. The first daemon
returns with an emptied run_dir. It must not start the domain again.
With `control`, run_dir stays."""

# Breaks: A5 H1 H4

import sys

from harness import wait_for
from small import A, MIGRATE, arriving_qemu, held_at, run, soon, start_drain
from small import attempt, with_breakpoints
from test_held_copies import empty_run_dir


def case(lab, fleet):
    outside = "r02-h03"  # it leaves the cluster, and keeps its libvirt
    fleet.drain(outside)
    lab.command("strike", "pause", outside)
    wait_for(lambda: attempt(lab, "host", "forget", outside, "--has-left")[0] == 0)
    with_breakpoints(lab, "web")
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01", "--detach")
        arrive()
        host = arriving_qemu(lab, "web")[1]
        lab.command("strike", "kill", host)
    wait_for(lambda: states()[host] == "running")
    fleet.domain(host, "web").migrateToURI3(fleet.uris[outside], {}, MIGRATE)
    wait_for(lambda: host not in states())
    if "control" not in sys.argv:
        empty_run_dir(lab, host)
    lab.command("undo", "kill")
    is_doubled = soon(lambda: list(states().values()).count("running") > 1, 25)
    return is_doubled, f"its copies: {states()}"


run(case, hosts=(1, 3))
