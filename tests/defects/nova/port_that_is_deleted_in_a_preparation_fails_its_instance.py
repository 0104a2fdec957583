"""A tenant deletes one of an instance's ports while Nova prepares its move. The instance runs on, but
Nova puts it in ERROR, for `PortNotFound`.

Control: the port is deleted after the move.
"""

# Breaks: O2
# Slow: it starts a cloud of its own.

from nova_case import Command, launch, main, need, within
from nova_lab.api import NEUTRON, NOVA
from nova_records import lasting_differences
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    api, body = server._api, {"interfaceAttachment": {"net_id": server._port["network_id"]}}
    added = api.post(NOVA, f"/servers/{server.id}/os-interface", body)["interfaceAttachment"]
    move_to = lambda to: Command(site, "vm", "move", server.domain, "--to", to, "--max-pause", "5m")

    def delete():
        api.delete(NEUTRON, f"/v2.0/ports/{added['port_id']}")
        within(8, lambda: added["mac_addr"] not in str(server.details()))  # unless the event waits

    with held(site, server, "preparing") as is_caught:
        move = move_to("r02-h01")
        need("the preparation", is_caught)
        if has_trigger:
            delete()
    first = move.end()
    if not has_trigger:
        delete()
    wrong = lasting_differences(server)
    statuses = first, move_to("r01-h01").end()
    if wrong or statuses != (0, 0):
        return f"two moves have ended with {statuses}. Found and wanted between them: {wrong}"


main(case)
