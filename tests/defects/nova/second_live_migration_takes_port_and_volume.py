"""An administrator resets an instance at its handover, and has Nova migrate it live to a third host.

`Gate._begin_migration` lets that order pass, and `Driver.live_migration` leaves it to Nova, since the
claim names another destination. When Gangway ends the source's spare copy, Nova takes the domain's
disappearance for its own success. It gives the port and the volume to the third host, which has no
guest. `Records.settle` gives way to that later migration, and so mends nothing.

Control: the instance is only reset.
"""

# Slow: it starts a cloud of its own.

import contextlib
import time

from nova_case import Command, launch, main, need, say, within
from nova_records import lasting_differences
from nova_lab.api import Refusal
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with held(site, server, "decided") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the handover", is_caught)
        server.act("os-resetState", {"state": "active"})
        if has_trigger:
            with contextlib.suppress(Refusal):
                server.act("os-migrateLive", {"host": "r02-h02", "block_migration": False})
            within(30, lambda: server.history()[-1][2:] == ("r02-h02", "running"))
            time.sleep(2)  # for Nova to call libvirt
    status = move.end()
    found = lasting_differences(server)
    say("Nova has", server.state(), server.history())
    if found or not within(30, server.answers):
        return (
            f"the move has ended with {status}. The guest runs on {server.runs_on()}."
            f" It answers: {server.answers()}. Found and wanted: {found}"
        )


main(case)
