"""Where libvirt's domains go: by their vCPUs, their memory and their groups."""

import json

from domains import Fleet, xml
from harness import needs_root

pytestmark = needs_root

A1, A2 = "r01-h01", "r01-h02"


def broken_rules(lab, status):
    done = lab.gangway("doctor", "r01", "--max-pause", "60s", "--json", status=status)
    return [each for each in json.loads(done.stdout)["findings"] if each["topic"] == "group"]


def test_a_group_is_kept_in_separate_racks_and_the_doctor_names_a_breach(lab):
    fleet = Fleet(lab, hosts=(2, 3, 2))
    fleet.connection(A1).createXML(xml("db-1", "<vcpu>3</vcpu>"))
    fleet.start(A2, "db-2")
    fleet.wait_until_listed({"db-1": A1, "db-2": A2})
    assert [vm["vcpus"] for vm in lab.vms().values()] == [3, 1]
    lab.gangway("vm", "label", "db-1", "db-2", "--group", "db")
    lab.gangway("group", "set", "db", "--separate-racks")
    (finding,) = broken_rules(lab, 0)
    assert finding["guests"] == ["db-1", "db-2"] and "r01 has 2 guests of db" in finding["text"]

    assert "its rack has a guest of its group, db" in fleet.drain("r01", "--to", "r02", status=3)
    fleet.drain("r01")
    assert sorted(vm["rack"] for vm in lab.vms().values()) == ["r02", "r03"]
    assert not broken_rules(lab, 0)
    (before,) = (vm for vm in lab.vms().values() if vm["rack"] == "r02")
    fleet.drain(before["host"])  # a guest does not keep itself out of its rack
    assert lab.vms()[before["name"]]["rack"] == "r02"
