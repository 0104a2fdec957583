"""The source loses power, and is confirmed off, while Nova's conductor binds the destination's port.
The migration's status is then "accepted". The instance is evacuated as docs/nova.md says, and the
source returns.

Control: the power goes a second later, when the status is "preparing".
"""

# Slow: it starts a cloud of its own.

import contextlib
import subprocess
import time

from nova_case import Command, launch, main, need, say, within
from gangway_lab import linux
from nova_lab.api import Api, NOVA, Refusal
from nova_lab.site import CONTROLLER
from moves import held, service_of, strike


@contextlib.contextmanager
def binding_held(site):
    """Neutron's database is slow to store a binding. Yields a test for whether it is being asked to."""
    client = (
        site.on_controller,
        "mariadb",
        "--no-defaults",
        "--unbuffered",
        "-Nh",
        CONTROLLER,
        "neutron",
    )
    with subprocess.Popen(
        client, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as session:
        print("LOCK TABLES ml2_port_bindings READ; SELECT 1;", file=session.stdin, flush=True)
        session.stdout.readline()
        yield lambda: "INSERT INTO ml2_port_bindings" in linux.tool(
            *client, script="SHOW PROCESSLIST"
        )


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    with binding_held(site) if has_trigger else held(site, server, "preparing") as is_caught:
        Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s")
        need("that moment", is_caught)
        power_on = strike(site, "power", "r01-h01")  # this also runs `gangway host confirm-off`
    need("the end of the instance's task", lambda: not server.task())
    service = f"/os-services/{service_of(site, 'r01-h01')['id']}"
    api.put(NOVA, service, {"forced_down": True})

    wrong = []
    if not within(45, lambda: server.history()[0][3] in ("error", "failed", "cancelled"), rest=1):
        wrong.append(f"45 s after confirm-off the migration was still {server.history()[0][3]}")

    def evacuates():
        time.sleep(6)  # for the coordinator's next look
        server.act("evacuate", {"host": "r02-h01"})
        within(100, lambda: not server.task())
        say(server.state(), server.history())
        return server.state()[2] == "r02-h01"

    if not evacuates():
        wrong.append("the first evacuation was refused")
        if not within(60, evacuates):
            return "; ".join([*wrong, "so were all others"])
    need("an answer from the evacuated guest", server.answers)
    power_on()
    need("the source's start", lambda: any(each[3] == "completed" for each in server.history()))
    if within(45, lambda: not server.answers(), rest=1) and not within(60, server.answers):
        wrong.append(
            f"the source's return has cut the running guest off (its tap exists: {server.has_tap()})"
        )
    try:
        api.put(NOVA, service, {"forced_down": False})
    except Refusal:
        wrong.append(f"Nova refuses to force the source up, since it has {server.history()[1:]}")
    return "; ".join(wrong)


main(case)
