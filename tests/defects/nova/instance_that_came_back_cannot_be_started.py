"""The control hosts are down while Nova completes a move. Nova's own migration brings the instance back.

The next coordinator still has the move's record, and `does_nova_agree` (control/nova/rules.cc) is false
for as long as Nova has the instance on that move's source. So the record is never removed. `may_start`
then refuses each start of the instance, no drain moves it, and neither host is ever safe again.

Control: the control hosts return before Nova's own migration.
"""

# Slow: it starts a cloud of its own.

from nova_case import Command, gangway, launch, main, need, say, within
from nova_records import differences
from gangway_lab.scenario import CONTROL_HOSTS
from moves import held


def case(site, has_trigger):
    def start_control_hosts():
        site.tell_lab("undo")
        need("a coordinator", lambda: gangway(site, "vm", "list")[0] == 0)
        move.end(60)

    server = launch(site, "r01-h02")
    with held(site, server, "completing") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h02", "--max-pause", "5s")
        need("Nova's completion", is_caught)
        for host in CONTROL_HOSTS:
            site.tell_lab("strike", "kill", host)
    need("a completed migration", lambda: server.history()[-1][3] == "completed")
    if not has_trigger:
        start_control_hosts()
    server.act("pause")  # QEMU 7.2's own migration can miss writes under software emulation
    need("the pause", lambda: server.state()[:2] == ("PAUSED", None))
    server.migrate("r01-h02")
    server.act("unpause")
    need("its return", lambda: server.state() == ("ACTIVE", None, "r01-h02") and server.answers())
    if has_trigger:
        start_control_hosts()
    need("OpenStack's records in agreement", lambda: not differences(server))

    server.act("os-stop")
    need("its stop", lambda: server.state()[:2] == ("SHUTOFF", None))
    for _ in range(3):
        server.act("os-start")
        if within(30, server.runs_on, rest=2):
            return None
    say(gangway(site, "doctor")[1])
    log = (site.logs / "nova-compute.r01-h02.log").read_text().splitlines()
    reasons = [line.partition("might run: ")[2] for line in log if "might run: " in line]
    return f"three starts have failed. Nova has {server.state()}. The driver says {reasons[-1:]}"


main(case)
