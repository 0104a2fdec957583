"""The source's gangwayd dies while Nova completes a move. Nova itself brings the instance back.
nova-compute is restarted, and then gangwayd is started again.

Control: nova-compute is not restarted.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, launch, main, need, within
from moves import held, strike


def case(site, has_trigger):
    server = launch(site, "r01-h02")
    with held(site, server, "completing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s")
        need("Nova's completion", is_caught)
        start_gangwayd = strike(site, "gangwayd", "r01-h02")
    need("a completed migration", lambda: server.history()[-1][3] == "completed")
    move.end(20)
    server.act("pause")  # QEMU 7.2's own migration can miss writes under software emulation
    need("the pause", lambda: server.state()[:2] == ("PAUSED", None))
    server.migrate("r01-h02")
    server.act("unpause")
    need("its return", lambda: server.state() == ("ACTIVE", None, "r01-h02") and server.answers())
    if has_trigger:
        log = site.logs / "nova-compute.r01-h02.log"
        strike(site, "nova-compute", "r01-h02")()
        known = len(log.read_text())
        within(90, lambda: "`wait`" in log.read_text()[known:])
        need("an answer after that restart", server.answers)
    start_gangwayd()
    if within(40, lambda: not server.answers(), rest=1) and not within(60, server.answers):
        return (
            f"the guest has not answered for a minute. Nova has {server.state()}, and libvirt {server.in_libvirt()}."
            f" Its tap exists: {server.has_tap()}"
        )


main(case)
