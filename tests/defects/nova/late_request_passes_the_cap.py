"""Nova's database hangs while Gangway asks for a migration. Gangway gives the request up, and the
move is cancelled. Then Nova acts on the request, and must not migrate the instance by itself.

Control: the database does not hang, and Gangway moves the instance.
"""

# Slow: it starts a cloud of its own.

import json
import subprocess

from nova_case import CONTROLLER, gangway, launch, linux, main, need
from nova_records import lasting_differences


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    client = site.on_controller, "mariadb", "--no-defaults", "-nNh", CONTROLLER, "nova_api"
    claims = lambda: linux.tool(
        site.lab.host("r01-h01").enter, "ls", "/var/lib/gangway-nova/claims"
    )
    move = "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s"
    if not has_trigger:
        return gangway(site, *move)[0] or lasting_differences(server)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(client, **pipes) as locker:
        locker.stdin.write(b"LOCK TABLES request_specs WRITE; SELECT 1;\n")
        locker.stdout.readline()
        drain = json.loads(gangway(site, *move, "--detach", "--json")[1])["id"]
        need(
            "the request",
            lambda: "Waiting for table" in linux.tool(*client, script="SHOW PROCESSLIST"),
        )
        need("its claim", lambda: server.id in claims())
        gangway(site, "drains", "cancel", drain)
        need("the claim's end", lambda: server.id not in claims(), rest=2)
    need("Nova's migration", server.migrations)
    need("its end", lambda: not server.task())
    if server.runs_on() != ["r01-h01"]:
        return f"Nova has moved it by itself: {server.history()}"
    return lasting_differences(server) or gangway(site, *move)[0]


main(case)
