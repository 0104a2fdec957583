"""The source's gangwayd dies while Nova prepares two moves, and stays down. Nova rolls both back.
Then one instance is stopped and started, and Nova itself migrates the other.

Control: gangwayd dies with no move under way.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, launch, main, need, within
from gangway_lab import linux
from moves import held, strike


def case(site, has_trigger):
    first, second = linux.in_parallel(lambda _: launch(site, "r01-h01"), range(2))
    is_idle = lambda server: server.state() == ("ACTIVE", None, "r01-h01")
    if has_trigger:
        with held(site, first, "preparing") as one, held(site, second, "preparing") as other:
            Command(
                site, "vm", "move", first.domain, second.domain, "--to", "r02", "--max-pause", "5s"
            )
            need("both preparations", lambda: one() and other())
            restart = strike(site, "gangwayd", "r01-h01")
        need("both rollbacks", lambda: is_idle(first) and is_idle(second))
        need("their end", lambda: first.history()[-1][3] == second.history()[-1][3] == "failed")
    else:
        restart = strike(site, "gangwayd", "r01-h01")
    wrong = []
    first.act("os-stop")
    need("the stop", lambda: first.state()[:2] == ("SHUTOFF", None))
    first.act("os-start")
    second.act("pause")  # QEMU 7.2's own migration can miss writes under software emulation
    need("the pause", lambda: second.state()[:2] == ("PAUSED", None))
    second.act("os-migrateLive", {"host": "r01-h02", "block_migration": False})
    within(120, lambda: is_idle(first) and not second.task(), rest=2)
    if not is_idle(first):
        wrong.append(
            f"2 minutes after a start Nova has {first.state()} and libvirt {first.in_libvirt()}"
        )
    if second.state()[2] != "r01-h02":
        wrong.append(f"Nova's own migration ended as {second.history()[-1]}")
    restart()
    return "; ".join(wrong)


main(case)
