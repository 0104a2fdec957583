"""A domain's name has an ampersand, or with `quote` an apostrophe. It must be listed, drained, and
restarted when its host loses power. With `control`, the name has a space there."""

# Breaks: H1 E6 C4 A6

import sys
from xml.sax.saxutils import escape

from common import attempt
from domains import xml
from small import A, run, soon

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
    is_restarted = bool(soon(runs_on, 120))
    return not (is_listed and status == 0 and is_restarted), (
        f"listed: {is_listed}; restarted after a loss of power: {is_restarted}; "
        f"the drain ended with {status}: {said.strip().splitlines()[-1]}"
    )


run(case)
