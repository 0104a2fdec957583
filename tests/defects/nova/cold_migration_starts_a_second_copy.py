"""The source's gangwayd dies at a handover. An administrator resets the stuck instance and migrates it.

Control: gangwayd is started again, and the move ends, before the same two commands.
"""

# Slow: it starts a cloud of its own.

import contextlib

from nova_case import Command, gangway, launch, main, need, say, within
from nova_lab.api import Refusal
from moves import held, strike


def case(site, has_trigger):
    server = launch(site, "r01-h01", volumes=0)
    with held(site, server, "decided") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the handover", is_caught)
        restart = strike(site, "gangwayd", "r01-h01")
    need("the guest on r02-h01", lambda: server.runs_on() == ["r02-h01"])
    say("Nova has", server.state())
    if not has_trigger:
        restart()
        move.end()

    server.act("os-resetState", {"state": "active"})
    with contextlib.suppress(Refusal):
        server.act("migrate", {"host": "r02-h02"})
    within(200, lambda: len(server.runs_on()) > 1 or not server.task(), rest=1)
    within(10, lambda: not server.task())
    copies = server.runs_on()
    say("Nova has", server.state(), server.history(), "libvirt has", server.in_libvirt())
    if has_trigger:
        restart()
        within(30, lambda: move.has_ended() and len(server.runs_on()) < 2, rest=2)
        say("With gangwayd back:", server.state(), server.history(), server.in_libvirt())
        say(gangway(site, "vm", "list")[1])
        say(*move.text().splitlines()[-3:])
    if len(copies) > 1:
        return f"the instance ran on {copies}. With gangwayd back it runs on {server.runs_on()}"


main(case)
