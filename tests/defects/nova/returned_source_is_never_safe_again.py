"""A source loses power in a move. While it is off, the instance is deleted, and Nova archives its
deleted rows, as a nightly job does. The host returns, and is drained.

Control: the rows are not archived.
"""

# Slow: it starts a cloud of its own.

import subprocess

from nova_case import Command, launch, main, need
from nova_lab.api import Api, NOVA
from moves import held, service_of, strike


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    with held(site, server, "copying") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the move", is_caught)
        power_on = strike(site, "power", "r01-h01")  # this also runs `gangway host confirm-off`
    move.end()
    service = f"/os-services/{service_of(site, 'r01-h01')['id']}"
    api.put(NOVA, service, {"forced_down": True})
    api.delete(NOVA, f"/servers/{server.id}")
    need("the deletion", lambda: not server.details())
    if has_trigger:
        # Its status is 1 if it has archived something.
        config = f"--config-file={site.etc / 'nova.conf'}"
        subprocess.run(
            [
                site.on_controller,
                "nova-manage",
                config,
                "db",
                "archive_deleted_rows",
                "--until-complete",
            ]
        )
    power_on()
    api.put(NOVA, service, {"forced_down": False})
    last = service_of(site, "r01-h01")
    need("a heartbeat", lambda: service_of(site, "r01-h01") != last)
    for _ in range(2):
        drain = Command(site, "drain", "r01-h01")
        if drain.end(150) == 0:
            return None
    log = (site.logs / "nova-compute.r01-h01.log").read_text()
    cause = log.rpartition("Will try again to ")[2].partition("\n")[0][:160]
    return f"the host runs no guest, but two drains say: {drain.text().splitlines()[-1]} Its driver still tries to {cause}"


main(case)
