"""A move begins while a volume is being attached to its instance, which Nova allows.

The attachment and the migration then change the same records, each without a look at the other.

Control: the attachment ends first.
"""

# Slow: it starts a cloud of its own.

from nova_case import Command, launch, main, need, new_volume, within
from nova_lab.api import CINDER, NOVA
from nova_records import lasting_differences


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    api, added = server._api, new_volume(server._api)
    path, gate = f"/servers/{server.id}/os-volume_attachments", site.gates / f"{added}.connect"
    status = lambda: api.get(CINDER, f"/volumes/{added}")["volume"]["status"]
    gate.touch()
    api.post(NOVA, path, {"volumeAttachment": {"volumeId": added}})
    need("the attachment", gate.read_text)
    if not has_trigger:
        gate.unlink()
        need("its end", lambda: status() == "in-use")
    move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
    attachments = lambda: api.get(CINDER, f"/attachments?volume_id={added}")["attachments"]
    within(12, lambda: len(attachments()) > 1)  # unless the move waits
    gate.unlink(missing_ok=True)
    moved, wrong = move.end(), lasting_differences(server)
    count = len(api.get(NOVA, path)["volumeAttachments"])
    if wrong or (moved, status(), count) != (0, "in-use", 2):
        return f"the move has ended with {moved}, the volume is {status()}. Found, wanted: {wrong}"


main(case)
