"""The destination loses power after the guest has resumed there, and before the commit.
`confirm-off` returns the domain to its source. The instance is then started through Nova.

Control: the power goes just before the guest resumes.
"""

# Slow: it starts a cloud of its own.

import contextlib

from nova_case import Command, gangway, launch, main, need, within
from gangway_lab import libvirt_host, linux
from moves import held, strike


@contextlib.contextmanager
def report_delayed(site):
    """The commit follows the resume within milliseconds here. This holds r02-h01's report of it."""
    nft = "nsenter", f"--net={site.network_of('r02')}", "nft"
    chain = "type filter hook output priority 0;\n ip saddr 10.2.0.1 ip daddr 10.0.0.0/24 drop"
    linux.tool(*nft, "-f", "-", script=f"table ip late {{\n chain out {{\n {chain}\n }}\n }}\n")
    try:
        yield
    finally:
        linux.tool(*nft, "delete", "table", "ip", "late")


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    with contextlib.ExitStack() as delay:
        with held(site, server, "decided") as is_caught:
            Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
            need("the handover", is_caught)
            delay.enter_context(report_delayed(site))
            if not has_trigger:
                strike(site, "power", "r02-h01")  # this also runs `gangway host confirm-off`
        if has_trigger:
            need("the resume", lambda: server.runs_on() == ["r02-h01"])
            within(5, lambda: server.bindings().get("r02-h01") == "ACTIVE", rest=0.05)
            strike(site, "power", "r02-h01")
        is_returned = lambda line: " returned " in line and server.domain in line
        need("its return", lambda: any(map(is_returned, gangway(site, "events")[1].splitlines())))
    need("the end of Nova's rollback", lambda: not server.task())
    server.act("reboot", {"type": "HARD"})
    if not within(120, server.answers):
        runs = libvirt_host.virsh(site.lab.host("r01-h01"), "domstate", server.domain).strip()
        return (
            f"2 minutes after a hard reboot, Nova has {server.state()} and {server.history()}."
            f" The domain is {runs}, and its port's bindings are {server.bindings()}"
        )


main(case, DEFAULT={"rpc_response_timeout": 60})  # Nova's default
