"""Guests that share chunks, and keep writing, move while the hosts that hold those chunks fail."""

import json

import pytest
from gangway_lab import arrivals
from harness import needs_root, wait_for
from local_files import DESTINATION, MIB, SOURCE, THIRD, LocalFleet, drive
from test_lab_disks import OVERLAY, RAW, programs_on_the_path, with_disks
from virt import move_files

__all__ = ["programs_on_the_path"]
pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]


@pytest.mark.parametrize("fault", ["kill", "pause", "partition", "power-loss"])
def test_no_flushed_write_is_lost(lab, fault):
    alike = {"uses": "32MiB", "pools": {"os": 0.8}}
    document = with_disks(OVERLAY | alike, RAW | alike, count=3, racks=["r01"])
    document["core"]["cap"] = "100Mbps"
    document["faults"] = [{"at": "3s", "do": fault, "target": "r02-h01", "for": "6s"}]
    lab.run(document, "--witness")


def test_a_host_that_is_found_slow_makes_no_chunk_cross_again(lab):
    """It gives its shards of the index away while chunks are on their way. That is no failure."""
    alike = {"uses": "128MiB", "pools": {"os": 0.9}, "dirty": "0B/s"}
    document = with_disks(OVERLAY | alike, count=3, racks=["r01"])
    document["core"]["cap"] = "200Mbps"
    document["pools"]["os"] = {"size": "192MiB", "compress": 1.0}
    document["racks"][1]["hosts"] = 3
    document["faults"] = [{"at": "start", "do": "slow-link", "target": "r02-h02", "rate": "30Mbps"}]
    lab.run(document)
    assert "this host is SLOW_LINK" in lab.layout.host("r02-h02").log.read_text()
    hosts = ["r02-h01", "r02-h02", "r02-h03"]
    batches = [batch for h in hosts for batch in arrivals.read(lab.layout.host(h).arrivals, h)]
    crossed = memoryview(b"".join(batch.chunks for batch in batches)).cast("Q")
    assert len(crossed) == len(set(crossed))


@pytest.mark.parametrize("lost", ["holder", "bystander"])
def test_chunks_cross_again_only_with_their_holder_and_are_all_counted(lab, lost):
    """The disks are equal. Each host of r02 serves a third of the index."""
    fleet, late, bystander = LocalFleet(lab, hosts=(2, 3)), "r01-h02", "r02-h03"
    for name, source, destination in ("first", SOURCE, DESTINATION), ("last", late, THIRD):
        fleet.raw(name, 64 * MIB, [(0, 16 * MIB)], source, seed="equal")
        for other in {DESTINATION, THIRD, bystander} - {destination}:
            fleet.raw(name, host=other)  # it is in the way
        fleet.define(name, drive(name), source)
    digest = fleet.digest(SOURCE, "first")
    reached, released = fleet.hold(THIRD, lambda _: late in move_files(lab))
    drain = lab.start_drain("r01", "--move-definitions")
    assert reached.wait(120)
    wait_for(lambda: "first" in fleet.names(DESTINATION) and set(move_files(lab)) == {late})
    fleet.restart([DESTINATION if lost == "holder" else bystander])
    released.set()
    assert drain.wait(300) == 0
    wait_for(lambda: not move_files(lab))
    assert fleet.digest(THIRD, "last") == digest
    batches = arrivals.read(lab.layout.host(THIRD).arrivals, THIRD)
    again = 16 * MIB if lost == "holder" else 0
    assert sum(len(batch.chunks) // 8 for batch in batches) * 65536 == again
    report = json.loads((lab.layout.drain_reports / "0.json").read_text())
    assert int(report["drain"].get("pages", {}).get("disk_bytes_resent", 0)) == again


def test_a_guest_that_writes_faster_than_the_cap_loses_no_write(lab):
    document = with_disks(OVERLAY | {"dirty": "20MB/s", "compress": 1.0}, racks=["r01"])
    document["core"]["cap"] = "100Mbps"
    lab.run(document, "--witness")
