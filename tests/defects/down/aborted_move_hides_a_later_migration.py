"""A move to a host is aborted. Later `virsh migrate` takes the domain there, and that host loses
power before the ledger has it there. The domain must run again once the host is back.
With `control`, there is no such move."""

# Breaks: H1 H2 C4

import sys

from harness import wait_for
from small import A, B, B2, await_end_of_abort, run, soon
from test_restart_gate import MIGRATE, note_on


def abort_a_move(lab, fleet):
    reached = lab.folder / "reached"
    hooks = [lab.layout.host(host).libvirt / "etc/hooks/qemu.d/refuse" for host in (B, B2)]
    for hook, host in zip(hooks, (B, B2)):
        hook.write_text(f'#!/bin/sh\n[ "$2" != start ] || ! touch {reached}-{host}\n')
        hook.chmod(0o755)
    drain = lab.start_drain("r01")
    wait_for(lambda: list(lab.folder.glob("reached-*")))
    lab.gangway("drains", "cancel")
    drain.wait(120)
    await_end_of_abort(lab, fleet, "web")
    # The drain does not wait for a destination to tidy up.
    run_dirs = [lab.layout.host(host).run_dir for host in (B, B2)]
    soon(lambda: not any(list(each.glob("permitted-domains/*.arrival")) for each in run_dirs), 120)
    for hook in hooks:
        hook.unlink()
    return next(lab.folder.glob("reached-*")).name.removeprefix("reached-")


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    host = B if "control" in sys.argv else abort_a_move(lab, fleet)
    lab.command("strike", "kill", host)
    domain.migrateToURI3(fleet.uris[host], {}, MIGRATE)
    wait_for(lambda: not fleet.running())
    fleet.cut_power(host)
    wait_for(lambda: "web" not in lab.vms() or f"{host} to say" in note_on(lab, "web"))
    lab.command("undo")
    runs = soon(lambda: fleet.running().get("web") == host, 120)
    return not runs, f"it runs: {runs}; it is listed: {'web' in lab.vms()}"


run(case)
