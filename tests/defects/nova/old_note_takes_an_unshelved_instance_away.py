"""The source's gangwayd dies while Nova completes a move. The instance is shelved, and is unshelved on
that source. nova-compute is restarted, and then gangwayd is started again.

The driver settles the old note a second time. An unshelving leaves no migration, so `Records.settle`
sees no later order. It gives the instance to the old destination, and deletes its port's binding.

Control: nova-compute is not restarted.
"""

# Slow: it starts a cloud of its own.

from nova_case import Command, launch, main, need, say, within
from nova_records import differences
from moves import held, strike


def case(site, has_trigger):
    server = launch(site, "r01-h02")
    with held(site, server, "completing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h02", "--max-pause", "5s")
        need("Nova's completion", is_caught)
        start_gangwayd = strike(site, "gangwayd", "r01-h02")
    need("a completed migration", lambda: server.history()[-1][3] == "completed")
    move.end(20)
    log = site.logs / "nova-compute.r01-h02.log"
    need("the end of the repair", lambda: f"`end` for {server.id}" in log.read_text())
    server.act("shelve")
    need("the shelving", lambda: server.state()[:2] == ("SHELVED_OFFLOADED", None))
    server.act("unshelve", {"host": "r01-h02"})
    need("its return", lambda: server.state() == ("ACTIVE", None, "r01-h02") and server.answers())
    if has_trigger:
        strike(site, "nova-compute", "r01-h02")()
        known = len(log.read_text())
        within(90, lambda: "`wait`" in log.read_text()[known:])
    need("all records in agreement", lambda: not differences(server))
    start_gangwayd()
    if not within(40, lambda: server.state()[2] != "r01-h02", rest=1):
        return differences(server)
    found = f"Nova has {server.state()}, but the guest runs on {server.runs_on()}"
    say(found, differences(server))
    say("It has stopped answering:", within(20, lambda: not server.answers(), rest=1))
    server.act("reboot", {"type": "HARD"})
    within(60, lambda: not server.task())
    return (
        f"{found}. After a hard reboot Nova has {server.state()}, and it runs on {server.runs_on()}"
    )


main(case)
