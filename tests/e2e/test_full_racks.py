"""Hosts' calls to the ledger grow with their guests, and still stay under the cap."""

import re

import pytest
from harness import needs_namespaces, scenario, vms, wait_for

STILL = {"dirty": "0kB/s", "pools": {}, "zero": 0, "compress": 1.0}
LIMITS = (
    "written too much|(connections|guests) already|too many handshakes|daemon_memory"
    "|ledger too often|its share of this vault"
)


@pytest.mark.long
@needs_namespaces
@pytest.mark.large
def test_the_cap_holds_while_a_drain_into_a_full_rack_ends_beside_another(lab):
    families = [
        vms("resident", count=320, rack="r02", memory="16KiB", **STILL),
        vms("long", count=8, rack="r01", memory="192KiB", **STILL),
        vms("short", count=1, rack="r03", memory="16KiB", **STILL),
    ]
    lab.up(scenario(*families, hosts=(1, 10, 1), cap="3Mbps"))
    long = lab.start_drain("r01", "--to", "r02")
    wait_for(lambda: any(vm["rack"] == "r02" for name, vm in lab.vms().items() if "long" in name))
    lab.drain("r03", "--to", "r02")
    assert long.wait(300) == 0
    assert lab.audit()["peak_over_cap"] <= 1


@pytest.mark.long
@needs_namespaces
@pytest.mark.large
def test_a_full_rack_stays_within_its_hosts_shares_after_a_blackout(lab):
    """The limits are those of docs/security.md. Each refusal by one of them is logged."""
    resident = vms("resident", count=320, rack="r02", memory="16KiB", **STILL)
    lab.up(scenario(resident, hosts=(1, 16)))
    before = lab.vms()
    for target in ("control-1", "control-2", "control-3", "r01", "r02"):
        lab.command("strike", "power-loss", target)
    lab.command("undo", "power-loss")
    is_back = lambda name, vm: vm["state"] == "running" and vm["epoch"] > before[name]["epoch"]
    wait_for(lambda: all(is_back(*each) for each in lab.vms().items()), 300)
    assert lab.vms().keys() == before.keys()
    for host in lab.hosts():
        assert not re.findall(f".*(?:{LIMITS}).*", lab.layout.host(host).log.read_text())
