"""A source's daemon stalls after a handover, before it has tidied up. The domain moves on, and the daemon of that
source dies in the pause. The first daemon then goes on. It must leave the link that keeps the guest's image.
With `control`, the later source's daemon lives."""

# Open: the lock that protects a move's link ends with its daemon.

import sys

from harness import wait_for
from last_rounds import Guest
from small import A, held_at, run, start_drain


def case(lab, fleet):
    Guest(fleet, "web")
    links = lambda: [each.name for each in lab.layout.guests.glob(".gangway-*-[0-9]*")]
    is_untidy = lambda: list(lab.layout.host(A).run_dir.glob("*/images"))
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, A)
        arrive()
        lab.command("strike", "pause", A)
    later = wait_for(lambda: {fleet.running().get("web")} - {A, None}).pop()
    wait_for(lambda: not links())
    with held_at(lab, "web", "paused") as arrive:
        start_drain(lab, later)
        arrive()
        assert links() and is_untidy()
        if "control" not in sys.argv:
            lab.command("strike", "kill", later)
        lab.command("undo", "pause")
        wait_for(lambda: not is_untidy())
        return not links(), f"beside its disk: {links()}"


run(case, hosts=(1, 3))
