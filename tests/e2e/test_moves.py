"""Hard cases that need a hand in the middle of a move."""

import hashlib
import json

import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import PAGES, execute, needs_root, paused_in_a_drain, scenario, vms, wait_for

GUEST = "web-0001"


def assert_image_is_the_last_pause(lab, guest):
    lab.gangway("vm", "export-image", guest, lab.folder / "image")
    pause, spec = lab.log(guest)[-2], lab.layout.guest_spec(guest)
    replay = execute("gangway-guest", "image", "--spec", spec, "--writes", pause["writes"])
    exported = hashlib.sha256((lab.folder / "image").read_bytes()).hexdigest()
    assert exported == json.loads(replay.stdout)["sha256"] == pause["sha256"]


@pytest.mark.long
def test_from_a_to_b_to_c_and_back(lab):
    lab.up(scenario(vms(count=4, dirty="500kB/s"), hosts=(2, 2, 2)))
    for source, destination in (("r01", "r02"), ("r02", "r03"), ("r03", "r01")):
        before = lab.vms()
        lab.drain(source, "--to", destination)
        for name, vm in lab.vms().items():
            assert (vm["rack"], vm["epoch"] > before[name]["epoch"]) == (destination, True)
            assert_image_is_the_last_pause(lab, name)
        lab.gangway("uncordon", source)
    assert lab.audit()["moves"]["committed"] == 12


def new_copy_of(lab, guest):
    spec = str(lab.layout.guest_spec(guest))
    for pid in processes.descendants(int(lab.layout.reaper_pid.read_text())):
        if {spec, "empty"} <= set(processes.arguments(pid)):
            return pid


def flip_a_bit(pid, at):
    processes.write_ram(pid, at, bytes([processes.read_ram(pid)[at] ^ 4]))


@pytest.mark.long
@pytest.mark.parametrize("zero", [False, True], ids=["a page that arrived", "a zero page"])
def test_a_bit_that_flips_at_the_destination_never_reaches_the_guest(lab, zero):
    lab.up(scenario(vms(count=1, dirty="0B/s")))
    with paused_in_a_drain(lab, GUEST):
        copy = new_copy_of(lab, GUEST)
        source, memory = map(processes.read_ram, (lab.log(GUEST)[0]["pid"], copy))
        pages = ((at, source[at : at + 4096]) for at in range(0, len(source), 4096))
        at = next(at for at, page in pages if page == memory[at : at + 4096] and any(page) != zero)
        flip_a_bit(copy, at + 77)
    assert lab.audit()["moves"]["committed"] == 1
    assert_image_is_the_last_pause(lab, GUEST)


@pytest.mark.parametrize("untracked", [0, pytest.param(1, marks=needs_root)])
def test_a_write_by_another_process_at_the_last_moment_arrives(lab, untracked):
    writes = {"patch": 1.0 - untracked, "untracked": 1.0 * untracked}
    lab.up(scenario(vms(count=1, dirty="0B/s", writes=writes)))
    pid = lab.log(GUEST)[0]["pid"]
    with paused_in_a_drain(lab, GUEST):
        if untracked:  # through a mapping of its own, which tracking does not see
            (block,) = processes.ram_blocks(pid)
            with open(f"/proc/{pid}/map_files/{block.start:x}-{block.stop:x}", "r+b") as file:
                file.write(b"not what it was")
        else:
            flip_a_bit(pid, 77)
        expected = hashlib.sha256(processes.read_ram(pid)).hexdigest()
    assert lab.log(GUEST)[-1]["sha256"] == expected
    (move,) = json.loads((lab.layout.drain_reports / "0.json").read_text())["moves"]
    assert move["stats"]["pause"]["source"]["read_all"] == bool(untracked)


@pytest.mark.long
def test_a_change_that_a_pause_left_unread_is_reported_and_later_pauses_read_all(lab):
    """The page changes after the source has sent its root, as if the evidence had been wrong."""
    lab.up(scenario(vms(count=1, dirty="0B/s"), hosts=(2, 2)))
    pid = lab.log(GUEST)[0]["pid"]
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, "committed", None)
    drain = lab.start_drain("r01")
    try:
        wait_for(lambda: breakpoints.caught_on(GUEST, "committed"))
        processes.write_ram(pid, 0, b"not what it was")
    finally:
        breakpoints.release(GUEST, "committed", None)
    drain.wait(300)
    lab.command("strike", "kill", "coordinator", "--for", "1s")
    lab.gangway("uncordon", "r01")
    lab.drain("r02")

    first, second = (
        json.loads(each.read_text()) for each in sorted(lab.layout.drain_reports.iterdir())
    )
    assert first["drain"]["moves"]["broken_promises"] == 1
    assert f"BROKEN PROMISE  {GUEST}" in lab.gangway("status").stdout
    pause = second["moves"][-1]["stats"]["pause"]
    assert "an earlier move" in pause["source"]["reason"]
    assert "an earlier move" in pause["destination"]["reason"]


def test_a_retry_after_an_abort_sends_nothing_twice(lab):
    lab.up(scenario(vms(count=1, dirty="500kB/s")))
    with paused_in_a_drain(lab, GUEST):
        lab.gangway("drains", "pause")
        wait_for(lambda: not lab.vms()[GUEST].get("destination"))
        lab.gangway("drains", "resume")
    report = lab.audit()
    assert [pause["outcome"] for pause in report["pauses"]] == ["aborted", "committed"]
    assert report["pages"]["resent"] == 0


@pytest.mark.long
def test_a_page_outlives_the_guest_that_brought_it(lab):
    """The first clone arrives and its memory is gone, before the second is let go."""
    lab.up(scenario(vms(count=2, zero=0, pools={"os": 1.0}, dirty="0B/s"), host_memory="8MiB"))
    lab.command("strike", "pause", "r01-h02")
    drain = lab.start_drain("r01")
    wait_for(lambda: lab.log(GUEST)[-1].get("loaded"))
    copy = new_copy_of(lab, GUEST)
    original = processes.read_ram(copy)
    processes.write_ram(copy, 0, b"\xa5" * len(original))
    lab.command("undo")
    assert drain.wait(300) == 0
    processes.write_ram(copy, 0, original)  # the guest writes nothing, so it never noticed
    assert lab.audit()["pages"]["crossed"] == PAGES
