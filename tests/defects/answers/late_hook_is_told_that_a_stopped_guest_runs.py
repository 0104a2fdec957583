"""A source's daemon dies at a handover. The move commits, and the guest is later destroyed and undefined. When
the daemon returns, its `after_move` is told that the guest is on that host, although the host has just
told host_after() that it is not. With `control`, the guest runs on.
"""

# Slow: it takes about 30 s.

from rounds_lab import CONTROL

from harness import wait_for
from small import A, B, held_at, run, start_drain, with_breakpoints
from virt import move_files


def case(lab, fleet):
    log = lab.folder / "hooks.log"
    note = f'echo "$GANGWAY_OUTCOME $GANGWAY_HOST" >> {log}'
    fleet.configure([A], "hooks", after_move=["/bin/sh", "-c", note])
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "committed") as arrive:
        start_drain(lab, "r01")
        arrive()
        lab.command("strike", "kill", A)
    wait_for(lambda: move_files(lab) == {A})
    if not CONTROL:
        fleet.domain(B, "web").destroy()
        fleet.domain(B, "web").undefine()
    lab.command("undo", "kill")
    wait_for(lambda: not move_files(lab))
    told = log.read_text().splitlines()[-1].split()
    return told != (["moved", B] if CONTROL else ["stopped"]), f"the hook was told {told}"


run(case, hosts=(1, 1))
