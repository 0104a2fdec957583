"""Cinder's storage fails each disconnection of a volume, and a move of its instance is aborted.

The owner then reboots the instance. Control: the storage works.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, launch, main, need, say, within
from nova_records import lasting_differences
from moves import held


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    gate = site.gates / f"{server.volume}.disconnect"
    if has_trigger:
        gate.mkdir()  # which the lab's storage fails to open, so that Cinder answers 500
    with held(site, server, "copying") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02", "--max-pause", "5m")
        need("the move", is_caught)
        server.abort_migration()
    log = site.logs / "nova-compute.r01-h01.log"
    need("the outcome", lambda: f"{server.id} has the outcome: cancelled" in log.read_text())
    if not within(150, lambda: not server.task(), rest=2):
        return f"it keeps its task: {server.state()}"
    server.act("reboot", {"type": "HARD"})
    if not within(150, lambda: server.state()[:2] == ("ACTIVE", None), rest=2):
        return f"its reboot has not ended: {server.state()}, {server.in_cinder()}"
    need("an answer after the reboot", server.answers)
    say(server.history(), server.in_cinder())
    if has_trigger:
        gate.rmdir()
    move.end()
    return lasting_differences(server)


main(case)
