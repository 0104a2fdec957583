"""A tenant deletes an instance while Nova completes its move, in a cloud with deferred deletion.

Control: the deletion comes after the move.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, launch, main, need, within
from nova_lab.api import Api, NOVA
from moves import held


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    is_deleted = lambda: server.state()[:2] == ("SOFT_DELETED", None)
    with held(site, server, "completing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("Nova's completion", is_caught)
        if has_trigger:
            api.delete(NOVA, f"/servers/{server.id}")
            within(10, is_deleted)  # it may rightly wait for the move
    move.end()
    if not has_trigger:
        api.delete(NOVA, f"/servers/{server.id}")
    need("the end of the deletion", is_deleted)
    if not within(60, lambda: not server.runs_on(), rest=2):
        return (
            f"a minute after its deletion Nova has {server.state()}, but the guest runs on"
            f" {server.runs_on()}. It answers on its port: {server.answers()}"
        )


main(case, DEFAULT={"reclaim_instance_interval": 86400, "sync_power_state_interval": 10})
