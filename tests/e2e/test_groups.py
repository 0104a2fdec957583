"""The rules of groups, with libvirt's domains."""

from domains import Fleet
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, start

pytestmark = needs_root


def test_a_destination_takes_no_guest_beside_a_member_of_its_group(lab):
    """The rule begins to matter in the pause, which is too late for the coordinator to notice."""
    fleet = Fleet(lab, hosts=(1, 2))
    start(lab, fleet, "db-1")
    lab.gangway("vm", "label", "db-1", "--group", "db")
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("db-1", "paused", None)
    try:
        drain = lab.start_drain("r01")
        wait_for(lambda: breakpoints.caught_on("db-1", "paused") == SOURCE)
        first = lab.vms()["db-1"]["destination"]
        fleet.start(first, "db-2")
        wait_for(lambda: "db-2" in lab.vms())
        lab.gangway("vm", "label", "db-2", "--group", "db")
        lab.gangway("group", "set", "db", "--separate-hosts")
    finally:
        breakpoints.release("db-1", "paused", None)
    assert drain.wait(120) == 0
    assert fleet.running()["db-1"] not in (SOURCE, first)
    assert "db-2, of its group" in lab.gangway("vm", "show", "db-1", "--json").stdout
