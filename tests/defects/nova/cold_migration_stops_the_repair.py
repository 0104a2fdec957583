"""An instance is reset and migrated cold during its move, and the move is then cancelled.

The third host's nova-compute is slow, so the cold migration is still open when the driver mends the
records. `Records.settle` gives way to it, frees the source's allocation and closes the live migration.
The cold migration then shuts the guest off, and fails on the attachment that nobody has removed.

Control: the cold migration is refused before the move ends.
"""

# Slow: it starts a cloud of its own.

import json
import signal

from nova_case import Command, gangway, launch, main, need, pids_of, say
from nova_records import lasting_differences
from gangway_lab import processes
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    third = pids_of(site, "r02-h02", "nova.cmd.compute")
    try:
        with held(site, server, "copying") as is_caught:
            move = Command(
                site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m"
            )
            need("the move", is_caught)
            server.act("os-resetState", {"state": "active"})
            if has_trigger:
                processes.send(third, signal.SIGSTOP)
            server.act("migrate", {"host": "r02-h02"})
            need("the cold migration", lambda: len(server.history()) == 2)
            if not has_trigger:
                need("its refusal", lambda: not server.task())
            drains = json.loads(gangway(site, "drains", "list", "--json")[1])
            (drain,) = (each for each in drains if each["places"] == [server.domain])
            Command(site, "drains", "cancel", drain["id"]).end(10)
        need("the end of the move", lambda: server.history()[0][3] != "running")
        say(server.state(), server.history())
    finally:
        processes.send(third, signal.SIGCONT)
    status = move.end()
    say(server.state(), server.history())
    if found := lasting_differences(server):
        return f"the move has ended with {status}. Found and wanted: {found}"


main(case)
