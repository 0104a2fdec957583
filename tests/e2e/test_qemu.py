"""Real Linux guests under stock libvirt and QEMU. The lab runs them with a witness, which hashes their RAM at
each pause and resume, so an audit that passes has seen them arrive byte for byte."""

import contextlib
import json
import time

import pytest
import slow_disk
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.layout import read_lines
from harness import BIN, needs_root, paused_in_a_drain, vms, wait_for
from virt import Hosts, cluster, linux

pytestmark = [needs_root, pytest.mark.long]

GUEST = "linux-0001"
SLEEPER = """<domain type='qemu'><name>sleeper</name><memory unit='MiB'>32</memory>
  <os><type arch='x86_64'>hvm</type><boot dev='fd'/></os><features><acpi/></features>
  <pm><suspend-to-mem enabled='yes'/></pm><devices>
  <disk type='file' device='floppy'><source file='{disk}'/><target dev='fda'/><readonly/></disk>
</devices></domain>"""


def proof(lab, guest):
    return read_lines(lab.layout.guest_side_log(guest))[-1]


def stats(lab, drain):
    report = json.loads((lab.layout.drain_reports / f"{drain}.json").read_text())
    (move,) = (move for move in report["moves"] if move["outcome"] == "COMMITTED")
    return move["stats"]


def found_by_sweep(lab, drain):
    return int(stats(lab, drain)["pages"]["found_by_sweep"])


def test_linux_moves_from_a_to_b_to_c_and_survives_an_abort_with_its_connection_open(lab):
    lab.up(cluster(linux("memory"), vms(count=2), hosts=(1, 2, 2)))
    with paused_in_a_drain(lab, GUEST, "--to", "r02"):
        # Its destination's daemon forgets the move, which is then tried again.
        lab.command("strike", "kill", lab.vms()[GUEST]["destination"], "--for", "1s")
    lab.drain("r02", "--to", "r03")

    report = lab.audit()
    pauses = [pause for pause in report["pauses"] if pause["guest"] == GUEST]
    assert pauses[0]["outcome"] == "aborted"
    assert [p["destination"][:3] for p in pauses if p["outcome"] == "committed"] == ["r02", "r03"]
    assert proof(lab, GUEST)["ok"]
    if proof(lab, GUEST)["connection_kept"] is None:
        pytest.skip("all else passed, but there are no tap devices here to test a connection")
    assert proof(lab, GUEST)["connection_kept"]


def test_linux_runs_on_from_a_pause_that_is_called_off_and_moves_at_a_later_one(lab):
    """QEMU's device state is saved in each pause, and the move goes on with the same copy."""
    lab.up(cluster(linux("memory"), cap="40Mbps"))
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, "paused", None)
    drain = lab.start_drain("r01", max_pause="4s")  # at this cap, a move worth keeping
    try:
        wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
        time.sleep(4)
    finally:
        breakpoints.release(GUEST, "paused", None)
    assert drain.wait(300) == 0

    (move,) = json.loads((lab.layout.drain_reports / "0.json").read_text())["moves"]
    assert move["stats"]["cancelled_pause_us"]
    pause, resume = lab.log(GUEST)[-2:]
    assert resume["loaded"] and resume["sha256"] == pause["sha256"]
    assert lab.audit()["moves"]["committed"] == 1
    assert proof(lab, GUEST)["ok"]


def test_large_direct_reads_arrive_byte_for_byte(lab):
    """On this machine's own disk. Whether tracking misses a read there is a race, so the guest goes
    to and fro until it has, or 20 times. The next test leaves nothing to chance."""
    lab.up(cluster(linux("disk"), hosts=(2, 2)))
    for number, (source, destination) in enumerate(10 * [("r01", "r02"), ("r02", "r01")]):
        lab.drain(source, "--to", destination)
        lab.gangway("uncordon", source)
        pause, resume = lab.log(GUEST)[-2:]
        assert resume["loaded"] and resume["sha256"] == pause["sha256"]
        if found_by_sweep(lab, number):
            break
    assert lab.audit()["moves"]["committed"] == number + 1
    assert proof(lab, GUEST)["ok"]


@pytest.fixture
def disk(lab):
    """The guest is running, and reads from this disk without a rest."""
    if not slow_disk.available():
        pytest.skip("needs /dev/fuse")
    pattern = BIN.parent / "lib/gangway-lab/pattern.raw"
    made = slow_disk.SlowDisk(lab.folder / "pattern", pattern.read_bytes())
    try:
        lab.up(cluster(linux("disk", pattern=str(lab.folder / "pattern")), user="root"))
        yield made
    finally:
        made.remove()


@contextlib.contextmanager
def gate_at_the_next_stop(lab):
    """Yields a function that waits until the guest's processors have stopped."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, "stopping", None)
    try:
        yield lambda: wait_for(lambda: breakpoints.caught_on(GUEST, "stopping"))
    finally:
        breakpoints.release(GUEST, "stopping", None)


def assert_arrived_byte_for_byte(lab, read_all):
    assert stats(lab, 0)["pause"]["source"]["read_all"] == read_all
    pause, resume = lab.log(GUEST)[-2:]
    assert resume["loaded"] and resume["sha256"] == pause["sha256"]
    assert lab.audit()["moves"]["committed"] == 1
    assert proof(lab, GUEST)["ok"]


@pytest.mark.parametrize("verify", ["auto", "full"])
def test_a_direct_read_that_tracking_misses_arrives_byte_for_byte(lab, disk, verify):
    """The read begins before the move, and its bytes come only once the guest has stopped."""
    disk.hold_a_read()
    wait_for(lambda: disk.held)
    with gate_at_the_next_stop(lab) as wait_until_stopped:
        drain = lab.start_drain("r01", "--verify", verify)
        wait_until_stopped()
        disk.release()
    assert drain.wait(300) == 0
    if verify == "full":
        assert found_by_sweep(lab, 0) > 0
    else:
        # The bytes came in the quiet stop, before all memory was read. Whether that read or a scan
        # finds them is a race, since the guest runs on and reads into the same pages again.
        assert lab.log(GUEST)[2].get("quiet")
        assert stats(lab, 0)["pause"]["quiet_stop_us"] > 0
    assert_arrived_byte_for_byte(lab, read_all=verify == "full")


def test_a_direct_read_that_begins_after_the_quiet_stop_lands_in_the_pause(lab, disk):
    """Several scans pass meanwhile, since no pause begins while the store cannot decide."""
    with gate_at_the_next_stop(lab) as wait_until_stopped:
        drain = lab.start_drain("r01")
        wait_until_stopped()
        lab.command("strike", "pause", "store-quorum")
    wait_for(lambda: lab.log(GUEST)[-1].get("quiet"))
    disk.hold_a_read()
    wait_for(lambda: disk.held)
    time.sleep(1)
    with gate_at_the_next_stop(lab) as wait_until_stopped:
        lab.command("undo")
        wait_until_stopped()
        disk.release()
    assert drain.wait(300) == 0
    assert_arrived_byte_for_byte(lab, read_all=False)


def test_a_daemon_killed_in_the_pause_adopts_its_guest(lab):
    lab.up(cluster(linux("memory")))
    with paused_in_a_drain(lab, GUEST):
        lab.command("strike", "kill", "r01-h01", "--for", "1s")
    moves = lab.audit()["moves"]
    assert (moves["committed"], moves["rebooted"]) == (1, 0)


def test_after_a_power_loss_a_domain_can_be_started_where_it_was_moved(lab):
    guests = GUEST, "writer-0001"
    lab.up(cluster(linux("memory"), linux("memory", "writer", own_disk=True)))
    lab.drain("r01")
    assert not any(lab.vms()[guest]["image_hosts"] for guest in guests)
    lives = {guest: len(lab.log(guest)) for guest in guests}
    lab.command("strike", "power-loss", "r02", "--for", "1s")
    lab.audit()  # which starts them
    for guest in guests:
        assert lab.log(guest)[-1]["host"] == lab.log(guest)[-2]["host"]
        assert [line["event"] for line in lab.log(guest)[lives[guest] :]] == ["start"]


def test_a_domain_that_has_run_elsewhere_never_returns_to_its_paused_copy(lab):
    guests = GUEST, "writer-0001"
    lab.up(cluster(linux("memory"), linux("memory", "writer", own_disk=True)))
    breakpoints = Breakpoints(lab.layout)
    for guest in guests:
        breakpoints.set(guest, "resumed", None)
    drain = lab.start_drain("r01")
    wait_for(lambda: all(breakpoints.caught_on(guest, "resumed") for guest in guests))
    lives = {guest: len(lab.log(guest)) for guest in guests}
    lab.command("strike", "power-loss", "r02")
    for guest in guests:
        breakpoints.release(guest, "resumed", None)
    lab.command("undo", "power-loss")
    assert drain.wait(300) == 3  # neither has autostart, so both are down until the audit
    lost = json.loads((lab.layout.drain_reports / "0.json").read_text())["drain"]["lost"]
    assert {each["guest"]: each["destination"] for each in lost} == dict.fromkeys(guests, "")
    lab.audit()
    assert [lab.log(guest)[lives[guest]]["event"] for guest in guests] == ["start", "start"]


def test_a_guest_that_has_suspended_itself_is_refused_at_the_first_attempt(lab):
    lab.up(cluster(vms(count=1)))
    # A boot sector that writes "sleep in S3" to the ACPI control register.
    code = bytes.fromhex("fa ba0406 b80024 ef ebfe")
    disk = lab.layout.guests / "boot.img"
    disk.write_bytes(code.ljust(510, b"\0") + b"\x55\xaa" + bytes(1474048))
    hosts = Hosts(lab)
    hosts.connection("r01-h01").defineXML(SLEEPER.format(disk=disk)).create()
    wait_for(lambda: hosts.copy("r01-h01", "sleeper").state == "suspended")
    wait_for(lambda: "sleeper" in lab.vms())

    assert lab.start_drain("r01").wait(600) == 3
    report = (lab.layout.drain_reports / "0.json").read_text()
    assert "suspended itself" in report
    assert sum(move["guest"] == "sleeper" for move in json.loads(report)["moves"]) <= 1
    assert {h: copy.state for h, copy in hosts.copies("sleeper").items()} == {
        "r01-h01": "suspended"
    }
