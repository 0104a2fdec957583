"""An instance is reset and rebuilt while it moves. No fault. This hung in only one run of two.

Control: the same two commands come after the move.
"""

# Slow: it starts a cloud of its own.

import contextlib

from nova_case import Command, launch, main, need, say, within
from nova_lab.api import Refusal
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h02")
    image = server.details()["image"]["id"]

    def rebuild():
        server.act("os-resetState", {"state": "active"})
        with contextlib.suppress(Refusal):
            server.act("rebuild", {"imageRef": image})

    with held(site, server, "copying") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the move", is_caught)
        if has_trigger:
            rebuild()
    if not has_trigger:
        move.end()
        rebuild()
    is_open = lambda: any(
        each[3] in ("queued", "preparing", "running") for each in server.history()
    )
    if within(120, lambda: not server.task() and not is_open(), rest=2):
        say(server.state(), server.history(), server.in_libvirt())
        return len(server.runs_on()) > 1 and f"it runs on {server.runs_on()}"
    found = f"Nova has {server.state()} and {server.history()}, libvirt has {server.in_libvirt()}"
    say(found, *move.text().splitlines()[-3:])
    server.act("forceDelete")
    is_deleted = within(20, lambda: not server.details(), rest=2)
    return f"after 2 minutes {found}. A deletion {'works' if is_deleted else 'hangs too'}"


main(case)
