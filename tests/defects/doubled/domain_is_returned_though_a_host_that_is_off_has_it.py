"""A domain is migrated on before its move's commit. Its destination and its new host then both lose
power, and are confirmed off. The source must not be able to start it too."""

# Open: no host that is left knows of that migration.
# Breaks: A5

from harness import wait_for
from small import run
from test_domain_arrivals import SOURCE, start
from test_domain_unsettled import DESTINATIONS, LIVE, WITH_DEFINITION, arrive_without_a_daemon
from virt import move_files


def case(lab, fleet):
    start(lab, fleet, "web", autostart=True)
    _, host = arrive_without_a_daemon(fleet, "web")
    (other,) = set(DESTINATIONS) - {host}
    lab.command("strike", "kill", other)
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, LIVE | WITH_DEFINITION)
    fleet.cut_power(host)
    fleet.cut_power(other)
    wait_for(lambda: SOURCE not in move_files(lab))
    copy = fleet.copy(SOURCE, "web")
    return copy, f"{other} has it, and the source has {copy}"


run(case)
