"""Domains that libvirt was running before any Gangway daemon started."""

import re
from xml.etree import ElementTree

import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.layout import read_lines
from harness import needs_root, wait_for
from virt import Observer, cluster, linux, qemu_processes

pytestmark = needs_root

AUTOSTART = {"modern-0001": True, "plain-0001": False}


def definition(observer, host, name):
    inactive = 2
    return ElementTree.canonicalize(observer.hosts.domain(host, name).XMLDesc(inactive))


def test_domains_are_drained_and_drained_back_and_leave_nothing_behind(lab):
    modern = {"machine": "q35", "firmware": "efi", "display": True, "balloon": True, "numa": 2}
    lab.up(
        cluster(
            linux("disk", "modern", "256MiB", own_disk=True, autostart=True, **modern),
            linux("web", "plain"),
            hosts=(2, 2),
        )
    )
    with Observer(lab, "modern-0001") as first, Observer(lab, "plain-0001") as second:
        observers = dict(zip(AUTOSTART, (first, second)))
        defined = {
            name: definition(observer, lab.log(name)[0]["host"], name)
            for name, observer in observers.items()
        }
        for source, destination in (("r01", "r02"), ("r02", "r01")):
            lab.drain(source, "--to", destination)
            for name, observer in observers.items():
                host, _ = observer.wait_until_in_one_place(AUTOSTART[name], seconds=0)
                assert host.startswith(destination)
                assert definition(observer, host, name) == defined[name]
            lab.gangway("uncordon", source)
    for observer in observers.values():
        observer.assert_never_ran_twice()
        observer.assert_never_changed()
        assert observer.boots() == 1

    moves = lab.audit()["moves"]
    assert (moves["committed"], moves["aborted"]) == (4, 0)
    for name in AUTOSTART:
        proof = read_lines(lab.layout.guest_side_log(name))[-1]
        assert proof["ok"] and proof["connection_kept"]
    for log in lab.layout.hosts.glob("*/libvirt/log/libvirt/qemu/*.log"):
        # A move taints only the copy that it leaves behind, whose end is logged next.
        left_behind = r"tainted: custom-monitor\n.* shutting down, reason=migrated\n"
        assert "tainted: custom" not in re.sub(left_behind, "", log.read_text())


@pytest.mark.long
def test_a_run_measures_domains_from_outside(lab):
    """QEMU's first pass over this much memory outlasts its first estimate of the bandwidth."""
    document = cluster(linux("memory", memory="1GiB"))
    document["limits"]["max_pause"] = "60s"
    report = lab.run(document)
    assert report["moves"]["committed"] == 1
    assert report["pause_ms"]["max"] > 0
    assert 16 << 20 < report["floor_bytes"] < 2 * report["core_bytes"]


@pytest.mark.long
def test_a_suspended_domain_whose_state_was_saved_in_vain_still_moves(lab):
    lab.up(cluster(linux("memory")))
    with Observer(lab, "linux-0001") as observer:
        domain = observer.hosts.domain("r01-h01", "linux-0001")
        domain.suspend()
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set("linux-0001", "paused", None)
        drain = lab.start_drain("r01", max_pause="5s")
        wait_for(lambda: breakpoints.caught_on("linux-0001", "paused"))
        # The source's QEMU saves its state, and the destination's never loads it.
        found = qemu_processes(lab, "linux-0001")
        arriving = [pid for pid, host in found.items() if host != "r01-h01"]
        processes.freeze(arriving)
        breakpoints.release("linux-0001", "paused", None)
        wait_for(lambda: "aborted" in lab.layout.host("r01-h01").log.read_text())
        processes.kill(arriving)
        assert drain.wait(300) == 0
        ((host, copy),) = observer.hosts.copies("linux-0001").items()
        assert host.startswith("r02") and copy.state == "paused"
        observer.hosts.domain(host, "linux-0001").resume()
        observer.wait_for_work()
    observer.assert_never_ran_twice()


@pytest.mark.long
def test_a_domain_that_writes_faster_than_the_cap_is_slowed_and_moved(lab):
    writes = {"compress": 1.0, "dirty": "20MB/s", "hot": 1.0, "writes": {"fresh": 1.0}}
    document = cluster(linux("scripted", uses="32MiB") | writes, cap="40Mbps")
    document["limits"]["max_pause"] = "2s"
    report = lab.run(document)
    (move,) = (move for move in report["drain"]["moves"] if move["outcome"] == "COMMITTED")
    assert move["stats"]["throttled"] > 0
    assert report["worst_slowdown"] > 0  # which the lab sees from outside
