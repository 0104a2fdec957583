"""A microvm with autostart passes the dry run, and then no host can take it.

The control has no autostart.
"""

from field_lab import CONTROL, SOURCE, run
from common import attempt
from domains import Fleet, xml


def case(lab):
    fleet = Fleet(lab)
    domain = fleet.connection(SOURCE).defineXML(xml("web").replace("'pc'", "'microvm'"))
    domain.setAutostart(not CONTROL)
    domain.create()
    fleet.wait_until_listed({"web": SOURCE})
    foretold, _ = attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    print(said[-1500:])
    assert status in (0, 3), said
    return status == foretold, f"the dry run exited with {foretold}, and the drain with {status}"


run(case)
