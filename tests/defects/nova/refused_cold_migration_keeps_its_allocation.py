"""An administrator resets an instance while Nova completes its move, and migrates it cold.

The scheduler adds a share of the third host to the instance's allocation, and the driver then refuses
the order. `Records._allocate` looks no further once the move's own allocation has gone and the
instance has any memory. So the instance holds room on two hosts for good.

Control: the instance is only reset.
"""

# Slow: it starts a cloud of its own.

from nova_case import Command, launch, main, need
from nova_records import lasting_differences
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with held(site, server, "completing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("Nova's completion", is_caught)
        server.act("os-resetState", {"state": "active"})
        if has_trigger:
            server.act("migrate", {"host": "r02-h02"})
            need("its refusal", lambda: len(server.history()) == 2 and not server.task())
    status = move.end()
    if found := lasting_differences(server):
        return f"the move has ended with {status}. Found and wanted: {found}"


main(case)
