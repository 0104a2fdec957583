"""A move begins while a guest is slow to give up one of its ports.

Nova's scheduler then looks up a port that has just been deleted. So the instance goes to ERROR,
although its guest runs, and no drain can move it.

Control: the detachment ends first.
"""

# Slow: it starts a cloud of its own.

import os
import signal

from nova_case import Command, launch, main, need, within
from gangway_lab import libvirt_host
from nova_lab.api import NEUTRON, NOVA
from nova_records import lasting_differences


def case(site, has_trigger):
    server = launch(site, "r01-h02")
    api, path = server._api, f"/servers/{server.id}/os-interface"
    body = {"interfaceAttachment": {"net_id": server._port["network_id"]}}
    port = api.post(NOVA, path, body)["interfaceAttachment"]["port_id"]
    virsh = lambda verb: libvirt_host.virsh(site.lab.host("r01-h02"), verb, server.domain)
    schedulers = need("the scheduler", lambda: site.pids(naming="nova.cmd.scheduler"))

    def give_port_up():
        virsh("resume")
        need("the port's end", lambda: not api.get(NEUTRON, f"/v2.0/ports?id={port}")["ports"])

    virsh("suspend")
    api.delete(NOVA, f"{path}/{port}")
    if not has_trigger:
        give_port_up()
    try:
        for pid in schedulers:
            os.kill(pid, signal.SIGSTOP)
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h02", "--max-pause", "5m")
        within(10, server.migrations)  # unless the move waits
        if has_trigger:
            give_port_up()
    finally:
        for pid in schedulers:
            os.kill(pid, signal.SIGCONT)
    moved, wrong = move.end(), lasting_differences(server)
    if wrong or (moved, server.state()[0]) != (0, "ACTIVE"):
        return f"the move has ended with {moved}, Nova has {server.state()}. Found, wanted: {wrong}"


main(case)
