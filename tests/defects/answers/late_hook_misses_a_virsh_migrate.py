"""A source's daemon dies at a handover. The move commits, and `virsh migrate` takes the guest on to a third host.
When the daemon returns, its `after_move` names the host that the guest has left. With `control`, the guest stays."""

# Slow: it takes two moves and a restart

import sys

from faults_lab import virsh_migrate
from harness import wait_for
from small import A, held_at, hosts_running, run, start_drain, with_breakpoints
from virt import move_files


def case(lab, fleet):
    log = lab.folder / "hooks.log"
    note = f'echo "$GANGWAY_SOURCE $GANGWAY_OUTCOME $GANGWAY_HOST" >> {log}'
    fleet.configure(list(fleet.uris), "hooks", after_move=["/bin/sh", "-c", note])
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "committed") as arrive:
        start_drain(lab, "r01", "--to", "r02")
        arrive()
        lab.command("strike", "kill", A)
    is_committed = lambda vm: vm and vm["host"] != A and not vm["uncommitted_source"]
    wait_for(lambda: is_committed(lab.vms().get("web")))

    if "control" not in sys.argv:
        wait_for(lambda: move_files(lab) == {A})
        virsh_migrate(fleet, fleet.domain(lab.vms()["web"]["host"], "web"), "r03-h01")
    lab.command("undo", "kill")
    wait_for(lambda: not move_files(lab))
    (host,), lines = hosts_running(fleet, "web"), log.read_text().splitlines()
    return lines[-1].split()[-1] != host, f"it runs on {host}; the hooks were told {lines}"


run(case, hosts=(1, 2, 2))
