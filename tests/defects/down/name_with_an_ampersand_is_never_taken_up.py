"""A domain's name has an ampersand, or with `quote` an apostrophe. It must be listed, drained, and
startable after its new host has lost power. With `control`, the name has a space there."""

# Breaks: H1 E6 A6 K1

import sys
from xml.sax.saxutils import escape

from common import attempt
from domains import xml
from small import A, run, soon
from test_domain_unsettled import start_when_settled

NAME = "R D" if "control" in sys.argv else "Bob's VM" if "quote" in sys.argv else "R&D"


def case(lab, fleet):
    fleet.connection(A).defineXML(xml(escape(NAME))).create()
    is_running = lambda: [vm["state"] for vm in lab.vms().values()] == ["running"]
    is_listed = bool(soon(is_running, 120))
    runs_on = lambda: [host for host, copy in fleet.copies(NAME).items() if copy.state == "running"]
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=200)
    [host] = runs_on()
    fleet.cut_power(host)
    lab.command("undo")
    fleet.wait_for_libvirtd(host)
    start_when_settled(fleet.domain(host, NAME))
    is_started = runs_on() == [host]
    return not (is_listed and status == 0 and is_started), (
        f"listed: {is_listed}; started after a loss of power: {is_started}; "
        f"the drain ended with {status}: {said.strip().splitlines()[-1]}"
    )


run(case)
