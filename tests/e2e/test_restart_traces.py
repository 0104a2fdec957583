"""What a host that is lost, or a copy that has ended, leaves behind, and what a restart makes of it."""

import pytest
from harness import needs_root, wait_for
from test_domain_definitions import INACTIVE, qcow2
from test_restart_evidence import confirm_off
from test_restart_gate import A, hosts_running, note_on, without_probe
from test_restart_unobserved import start_fleet

pytestmark = [needs_root, pytest.mark.long]


def test_a_change_on_a_host_that_is_cut_off_is_marked_beside_the_disks(lab):
    fleet = start_fleet(lab, (1, 2))
    without_probe(lab)
    names = ["waits", "is-given-up", "is-unchanged"]
    domains = {name: fleet.start(A, name, devices=qcow2(lab, name)) for name in names}
    fleet.wait_until_listed(dict.fromkeys(names, A))
    marks = lambda name: list(lab.layout.guests.glob(f".*{domains[name].UUIDString()}*"))

    def change(name):
        xml = domains[name].XMLDesc(INACTIVE)
        fleet.connection(A).defineXML(xml.replace("</name>", "</name><title>new</title>", 1))
        wait_for(lambda: marks(name))

    lab.command("strike", "partition", "r01")
    domains["is-unchanged"].setAutostart(1)
    wait_for(lambda: marks("is-unchanged"))
    lab.command("undo", "partition")
    wait_for(lambda: not marks("is-unchanged"))  # the store has it now

    lab.command("strike", "partition", "r01")
    change("waits")
    change("is-given-up")
    fleet.cut_power(A)
    confirm_off(lab, A)
    for name in names[:2]:
        wait_for(lambda: marks(name)[0].name in note_on(lab, name) or hosts_running(fleet, name))
        assert not hosts_running(fleet, name)
    marks("is-given-up")[0].unlink()
    wait_for(lambda: set(fleet.running()) == set(names[1:]))
    lab.command("undo")
    wait_for(lambda: fleet.running().get("waits") == A)
    assert "<title>new" in fleet.domain(A, "waits").XMLDesc() and not marks("waits")
