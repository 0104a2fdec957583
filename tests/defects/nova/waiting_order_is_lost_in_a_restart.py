"""An instance is reset and stopped during its move. The source's nova-compute restarts while that waits.

A starting nova-compute repeats a stop or a reboot that it finds unfinished. The driver skips that for a
moving instance, and `Driver._resume` later takes each task but a deletion for one that is under way.
So the guest runs on, and keeps the task, for which Nova refuses to stop or to migrate it.

Control: nova-compute is not restarted.
"""

# Slow: it starts a cloud of its own.

import time

from nova_case import Command, launch, main, need, within
from moves import held, strike


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with held(site, server, "decided") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the handover", is_caught)
        server.act("os-resetState", {"state": "active"})
        server.act("os-stop")
        time.sleep(5)  # nothing shows that the order has reached the gate
        if has_trigger:
            strike(site, "nova-compute", "r01-h01")()
    move.end()
    if within(90, lambda: server.state()[:2] == ("SHUTOFF", None), rest=2):
        return None
    again = Command(site, "vm", "move", server.domain, "--to", "r02-h02", "--max-pause", "5m")
    status = again.end()
    return (
        f"minutes after the move Nova has {server.state()}, and libvirt {server.in_libvirt()}."
        f" Another move has ended with {status}"
    )


main(case)
