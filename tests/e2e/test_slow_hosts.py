"""Hosts that are slow but have not failed. They excuse no abort and no resend."""

import json
import statistics
import time

import pytest
from harness import needs_root, scenario, vms, wait_for

pytestmark = needs_root

FAULTS = {
    "link": {"do": "slow-link", "rate": "8Mbps"},
    "disk": {"do": "slow-disk", "rate": "1MB/s"},
    "cores": {"do": "slow-cpu", "cores": 0.05},
}


@pytest.mark.long
@pytest.mark.parametrize("cause", FAULTS)
def test_a_slow_destination(lab, cause):
    fault = FAULTS[cause] | {"at": "start", "target": "r02-h02"}
    report = lab.run(scenario(vms(count=12), hosts=(3, 4), cap="24Mbps", faults=[fault]))
    assert report["faults"][0]["struck_at_seconds"] is not None
    assert (report["result"], report["pages"]["resent"]) == ("drained", 0)


@pytest.mark.long
def test_a_rack_writes_no_faster_than_its_hosts_disks(lab):
    """Each of the two destinations must sync a copy of the image."""
    document = scenario({"name": "vm", "rack": "r01", "count": 1, "memory": "8MiB"}, hosts=(1, 2))
    document["vms"][0]["compress"] = 1
    document["racks"][1]["host_disk"] = "2MB/s"
    assert lab.run(document)["drain_seconds"] > 3.5


def test_a_slow_host_is_named_until_it_recovers(lab):
    """A low cap keeps the drain open for as long as the test needs."""
    lab.up(scenario(vms(count=12, memory="16MiB"), hosts=(3, 4), cap="200Mbps"))

    def slow():
        hosts = json.loads(lab.gangway("host", "list", "--json").stdout)
        return {host["name"]: host["slow"] for host in hosts}["r02-h02"]

    lab.command("strike", "slow-disk", "r02-h02", "--rate", "100kB/s")
    drain = lab.start_drain("r01", "--cap", "8Mbps")
    wait_for(lambda: slow() == "disk")
    lab.command("undo", "slow-disk")
    wait_for(lambda: not slow())
    lab.gangway("drains", "set-cap", "200Mbps")
    assert drain.wait(300) == 0
    assert "r02-h02 (" in lab.gangway("drains", "report").stdout
    assert lab.audit()["pages"]["resent"] == 0


def test_open_moves_leave_a_host_that_becomes_slow(lab):
    """A low cap keeps the moves open for as long as the test needs."""
    lab.up(scenario(vms(count=6, memory="16MiB"), hosts=(3, 3), cap="200Mbps"))

    def moves():
        return json.loads(lab.gangway("drains", "list", "--json").stdout)[0]["moves"]

    drain = lab.start_drain("r01", "--cap", "4Mbps")
    wait_for(lambda: json.loads(lab.gangway("drains", "list", "--json").stdout))
    wait_for(lambda: moves()["moving"] >= 4)
    host = statistics.mode(filter(None, (vm["destination"] for vm in lab.vms().values())))
    lab.command("strike", "slow-disk", host, "--rate", "20kB/s")
    wait_for(lambda: moves()["redirected"] > 0)
    lab.command("undo", "slow-disk")
    lab.gangway("drains", "set-cap", "200Mbps")
    assert drain.wait(300) == 0
    assert (moves()["committed"], moves()["aborted"]) == (6, 0)
    assert lab.audit()["pages"]["resent"] == 0


@pytest.mark.long
@pytest.mark.slow
def test_disks_that_are_very_slow_are_not_taken_for_hung(lab):
    """All of the rack's disks are slow, so no move can leave them."""
    lab.up(scenario(vms(count=6, memory="16MiB"), hosts=(3, 3), cap="200Mbps"))
    drain = lab.start_drain("r01", "--cap", "4Mbps")
    wait_for(lambda: sum(bool(vm["destination"]) for vm in lab.vms().values()) >= 4)
    lab.command("strike", "slow-disk", "r02", "--rate", "20kB/s")
    time.sleep(40)  # the length of the fault
    lab.command("undo", "slow-disk")
    assert not any("it hangs" in log.read_text() for log in lab.layout.hosts.glob("*/gangwayd.log"))
    lab.gangway("drains", "set-cap", "200Mbps")
    assert drain.wait(300) == 0
    assert lab.audit()["moves"]["committed"] == 6
