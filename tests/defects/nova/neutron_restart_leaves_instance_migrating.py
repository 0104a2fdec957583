"""neutron-server restarts while Nova prepares a move.

Control: it restarts before the move.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, launch, main, need, say, within
from nova_lab.api import Api, NEUTRON
from moves import held
from nova_lab import settings
from nova_lab.api import wait_for_port


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    log = site.logs / "nova-compute.r01-h01.log"

    def start_neutron():
        site.start("neutron-server", "neutron-server", settings.option(site, "neutron"))
        wait_for_port(site, NEUTRON.port)
        Api(site).get(NEUTRON, "/v2.0/networks")
        say("Neutron is back")

    if not has_trigger:
        site.kill(naming="neutron-server")
        start_neutron()
    with held(site, server, "preparing") as is_caught:
        drain = Command(site, "drain", "r01-h01", "--max-pause", "5s")
        need("the preparation", is_caught)
        if has_trigger:
            site.kill(naming="neutron-server")
    if has_trigger:
        need("the failure of the preparation", lambda: server.history()[0][3] != "preparing")
        within(20, lambda: f"settle the records of {server.id}" in log.read_text())
        start_neutron()
    drain.end(200)
    if not within(60, lambda: not server.disagreements(), rest=3):
        return f"Nova has {server.state()} and {server.history()}. Found and wanted: {server.disagreements()}"


main(case)
