"""An instance is shelved as soon as Nova shows it on its new host, and is unshelved on its old one.

The driver's repair waits for the shelving, and tries again every few seconds. If no try falls while the
instance has no host, `Records.settle` sees no later order, since an unshelving leaves no migration.
It gives the instance to the move's destination, and deletes its port's binding. This takes no fault.

Control: the shelving comes after the move has ended.
"""

# Slow: it starts a cloud of its own, and its set-up is a race.

import time

from nova_case import Command, launch, main, need
from nova_records import lasting_differences
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h02")
    move = Command(site, "vm", "move", server.domain, "--to", "r02-h02", "--max-pause", "5s")
    need("its new host", lambda: server.state() == ("ACTIVE", None, "r02-h02"), rest=0.02)
    if not has_trigger:
        move.end()
    with held(site, server, "completing") as is_caught:  # a shelving disconnects the volume too
        server.act("shelve")
        need("the shelving", is_caught)
        time.sleep(7)  # this stands for the upload of a larger disk
    need("its end", lambda: server.state()[:2] == ("SHELVED_OFFLOADED", None), rest=0.05)
    server.act("unshelve", {"host": "r01-h02"})
    need("the guest on r01-h02", lambda: server.runs_on() == ["r01-h02"])
    status = move.end()
    if found := lasting_differences(server):
        return f"the move has ended with {status}. Nova has {server.state()}. Found and wanted: {found}"


main(case)
