"""After a move, the source's requests to Cinder are delayed for some seconds. Nova already shows the
instance as ACTIVE on its new host, and an administrator has Nova migrate it on.

Control: no delay.
"""

# Slow: it starts a cloud of its own.

import contextlib

from nova_case import Command, compute, launch, main, need, say, within
from gangway_lab import linux
from nova_lab.api import Api, CINDER, Refusal
from moves import held


@contextlib.contextmanager
def cinder_out_of_reach(site, host, has_trigger):
    """Drops the host's requests to Cinder's API, which TCP repeats. Yields a test for whether one waits."""
    nft = "nsenter", f"--net={compute(site, host).network}", "nft"
    rule = f"tcp dport {CINDER.port} tcp flags psh counter {'drop' if has_trigger else 'accept'}"
    chain = f"chain out {{\n type filter hook output priority 0;\n {rule}\n }}"
    linux.tool(*nft, "-f", "-", script=f"table ip delay {{\n {chain}\n }}\n")
    try:
        yield lambda: "packets 0 " not in linux.tool(*nft, "list", "table", "ip", "delay")
    finally:
        linux.tool(*nft, "delete", "table", "ip", "delay")


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with contextlib.ExitStack() as novas_copying:
        with contextlib.ExitStack() as delay:
            with held(site, server, "completing") as is_caught:
                move = Command(
                    site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s"
                )
                need("Nova's completion", is_caught)
                has_asked = delay.enter_context(cinder_out_of_reach(site, "r01-h01", has_trigger))
            need("ACTIVE on r02-h01", lambda: server.state() == ("ACTIVE", None, "r02-h01"))
            need("a completed migration", lambda: server.history()[-1][3] == "completed")
            within(10, has_asked)
            # This stands for the time that a larger guest's memory takes.
            is_copying = novas_copying.enter_context(held(site, server, "copying"))
            server.act("os-migrateLive", {"host": "r02-h02", "block_migration": False})
            need("Nova's own migration", is_copying)
            say("Cinder has", server.in_cinder())
        say("Cinder can be reached again")
        move.end()
        say("Cinder has", server.in_cinder())
    need(
        "the end of Nova's migration",
        lambda: server.history()[-1][3] != "running" and not server.task(),
    )
    home = server.state()[2]
    if not within(30, lambda: server.in_cinder() == ("in-use", [home]), rest=2):
        found = f"the guest runs on {server.runs_on()} with its volume, but Cinder has {server.in_cinder()}"
        try:
            Api(site).delete(CINDER, f"/volumes/{server.volume}")
        except Refusal:
            return found
        return f"{found}, and has accepted an order to delete the volume"


main(case)
