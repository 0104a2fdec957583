"""A source's daemon dies at a handover. The move commits, and the guest is later moved on to a third host. When the
daemon returns, its `after_move` is the guest's last hook, and GANGWAY_HOST, "where the guest is now", names the host
that it has left. A hook that keeps a route or a record so points it at a host that has been called safe to switch off.
With `control`, the daemon returns before the second move."""

# Slow: it takes two drains and a restart

import sys

from harness import wait_for
from small import A, drain, held_at, hosts_running, run, start_drain, with_breakpoints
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

    def bring_back():
        lab.command("undo", "kill")
        wait_for(lambda: not move_files(lab))

    if "control" in sys.argv:
        bring_back()
    status, said = drain(lab, "r02", "--to", "r03")
    assert status == 0, said
    if "control" not in sys.argv:
        bring_back()
    (host,), lines = hosts_running(fleet, "web"), log.read_text().splitlines()
    assert len(lines) >= 2, lines
    return lines[-1].split()[-1] != host, f"it runs on {host}; the hooks were told {lines}"


run(case, hosts=(1, 2, 2))
