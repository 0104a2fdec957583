"""Drains in which nothing fails. Every run is audited; the tests add what is special to each."""

import random

import pytest
from harness import PAGES, scenario, vms


def assert_clean(report):
    moves = report["moves"]
    assert (report["result"], moves["committed"], moves["aborted"]) == (
        "drained",
        moves["guests"],
        0,
    )
    assert report["pages"]["resent"] == report["pages"]["unexplained_duplicates"] == 0


def clones(count, **keys):
    """Each holds every page of the pool, and nothing else."""
    return vms(count=count, zero=0, pools={"os": 1.0}, **{"dirty": "0B/s", **keys})


def test_two_racks_drain_into_two_with_residents(lab):
    families = vms("a"), vms("b", rack="r02"), vms("resident", 2, rack="r03")
    document = scenario(*families, hosts=(2, 2, 2, 2))
    document["drain"]["racks"] = ["r01", "r02"]
    report = lab.run(document, "--witness")
    assert_clean(report)
    assert report["memory_bytes"] == 12 * PAGES * 4096
    assert report["floor_seconds"] > 0 and report["cpu_seconds"] > 0


@pytest.mark.long
def test_many_hosts_claim_the_same_pages_at_once(lab):
    document = scenario(clones(8), hosts=(8, 8), host_memory="8MiB")
    report = lab.run(document, "--witness")
    assert_clean(report)
    assert report["pages"]["crossed"] == PAGES


@pytest.mark.long
def test_dedup_within_a_host_sends_each_page_once_to_each_host(lab):
    document = scenario(clones(4), hosts=(2, 2), host_memory="16MiB")
    assert lab.run(document, "--", "--dedup", "host")["pages"]["crossed"] == 2 * PAGES


@pytest.mark.long
def test_without_dedup_only_zero_pages_are_skipped(lab):
    document = scenario(clones(3), vms("blank", 1, zero=1.0, pools={}, dirty="0B/s"))
    report = lab.run(document, "--", "--dedup", "off", "--compress", "off")
    assert report["pages"]["crossed"] == 3 * PAGES


def test_an_isolated_tenant_shares_pages_only_with_itself(lab):
    families = [
        clones(2, name=name, tenant=name, isolated=name != "open") for name in ("a", "b", "open")
    ]
    report = lab.run(scenario(*families))
    assert_clean(report)
    assert report["pages"]["crossed"] == 3 * PAGES


def test_pages_change_and_change_back_while_they_are_sent(lab):
    writes = {"patch": 0.3, "revert": 0.5, "zero": 0.1, "pool": 0.1}
    assert_clean(lab.run(scenario(vms(count=4, dirty="4MB/s", writes=writes)), "--witness"))


def test_writes_that_dirty_tracking_misses_are_found_in_the_pause(lab):
    report = lab.run(
        scenario(vms(count=3, dirty="400kB/s", writes={"untracked": 1.0})), "--witness"
    )
    assert_clean(report)
    assert int(report["drain"]["drain"]["pages"]["found_by_sweep"]) > 0


@pytest.mark.long
def test_pages_that_become_duplicates_late_cross_once(lab):
    assert_clean(lab.run(scenario(vms(dirty="1MB/s", writes={"echo": 1.0})), "--witness"))


@pytest.mark.long
def test_a_guest_that_writes_faster_than_the_cap_is_slowed_and_moved(lab):
    heavy = vms(
        count=1, memory="32MiB", dirty="40MB/s", hot=1.0, compress=1.0, writes={"fresh": 1.0}
    )
    document = scenario(heavy)
    document["limits"]["max_pause"] = "1s"
    report = lab.run(document)
    assert report["result"] == "drained"
    assert report["worst_slowdown"] > 0


def test_the_cap_holds_in_a_final_round_of_several_seconds(lab):
    heavy = vms(
        count=1, memory="16MiB", dirty="40MB/s", hot=1.0, compress=1.0, writes={"fresh": 1.0}
    )
    document = scenario(heavy, cap="40Mbps")
    document["limits"]["max_pause"] = "30s"
    assert_clean(lab.run(document))


@pytest.mark.long
def test_memory_from_files(lab):
    shared = random.Random(1).randbytes(100 * 4096)
    for number in (1, 2):
        (lab.folder / f"{number}.raw").write_bytes(shared + bytes([number]) * 4096)
    family = {"name": "file", "rack": "r01", "count": 2, "memory": "1MiB", "image": "{n}.raw"}
    assert lab.run(scenario(family), "--witness")["pages"]["crossed"] == 102


def test_guests_that_fit_nowhere_are_refused_and_run_on(lab):
    report = lab.run(scenario(vms(count=6), hosts=(3, 2), host_memory="16MiB"), status=3)
    assert (report["result"], report["drain_seconds"]) == ("incomplete", None)
    assert (report["moves"]["committed"], report["moves"]["refused"]) == (4, 2)
    assert all(refusal["reason"] for refusal in report["drain"]["drain"]["refusals"])
