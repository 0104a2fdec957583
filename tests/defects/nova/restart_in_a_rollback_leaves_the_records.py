"""A destination's nova-compute dies while it prepares a move. The source's restarts in the rollback.

Nova sets such a migration to `error` before it rolls back. `Driver.init_host` takes up only unfinished
ones, and the coordinator closes its record once the task has gone. So nobody mends the records.

Control: nova-compute is not restarted.
"""

# Slow: it starts a cloud of its own.

import time

from nova_case import Command, launch, main, need, say
from nova_records import lasting_differences
from moves import held, strike


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with held(site, server, "preparing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("Nova's preparation", is_caught)
        start_destination = strike(site, "nova-compute", "r02-h01")
    # The rollback waits for the destination.
    need("Nova's rollback", lambda: server.history()[0][3] == "error")
    time.sleep(2)
    if has_trigger:
        strike(site, "nova-compute", "r01-h01")()
    start_destination()
    status = move.end()
    say(server.state(), server.history())
    if (found := lasting_differences(server)) or status:
        return f"the move has ended with {status}. Found and wanted: {found}"


main(case, DEFAULT={"rpc_response_timeout": 60})  # Nova's default
