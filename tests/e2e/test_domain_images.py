"""What others do to a domain's image and definition in the pause of its move, or just after."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import libvirt
import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import SOURCE, Guest, patient_fleet
from test_domain_definitions import events, qcow2
from virt import incoming_qemus_held, is_held_on, qemu_processes

pytestmark = [needs_root, pytest.mark.long]


@contextlib.contextmanager
def drain_held(lab, name, moment):
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, moment, None)
    drain = lab.start_drain("r01", "--verify", "full")  # it makes no quiet stop
    try:
        wait_for(lambda: breakpoints.caught_on(name, moment), 120)
        yield drain
    finally:
        breakpoints.release(name, moment, None)


def replace(path):
    path.with_name("new").write_bytes(b"restored".ljust(1 << 20, b"\0"))
    path.with_name("new").rename(path)


def is_idle(pid):
    with contextlib.suppress(OSError):  # a thread has ended
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return {each.read_text().rpartition(") ")[2][0] for each in threads} == {"S"}


def writes_to(lab, name, status):
    (pid,) = qemu_processes(lab, name)
    links = [each for each in Path(f"/proc/{pid}/fd").iterdir() if each.is_file()]
    return any(os.path.samestat(x.stat(), status) and x.lstat().st_mode & 0o200 for x in links)


def test_a_guest_keeps_an_image_that_is_replaced_in_its_pause(lab):
    fleet, images = patient_fleet(lab, hosts=(2, 2)), lab.layout.guests

    def begin(name):
        lab.gangway("uncordon", "r01")
        guest, path = Guest(fleet, name), images / f"{name}.img"
        own = path.stat()
        pattern = f".gangway-{guest.domain.UUIDString()}-{own.st_ino}-{'?' * 16}"

        def link():
            (found,) = images.glob(pattern)
            return found

        return guest, path, own, link

    def check_as_without_a_move(guest, path, own, link, rack):
        wait_for(lambda: guest.states() == {rack: "running"}, 120)
        assert writes_to(lab, guest.name, own)
        wait_for(lambda: path.read_bytes().startswith(b"restored"), 120)
        assert os.path.samestat(link().stat(), own)
        link().unlink()

    # Before the source's QEMU opens it again.
    guest, path, own, link = begin("early")
    with drain_held(lab, "early", "stopping") as drain:
        replace(path)
    assert drain.wait(300) == 3
    check_as_without_a_move(guest, path, own, link, "r01")
    guest.domain.destroy()

    # After the destination's last look before the handover.
    guest, path, own, link = begin("late")
    with drain_held(lab, "late", "paused") as drain:
        ((arriving, there),) = (x for x in qemu_processes(lab, "late").items() if x[1] != SOURCE)
        processes.freeze([arriving])
    wait_for(lambda: is_held_on(lab, there), 120)
    wait_for(lambda: is_idle(lab.hosts()[there]["pid"]), 120)  # it looks on a thread of its own
    replace(path)
    os.kill(arriving, signal.SIGCONT)
    assert drain.wait(300) == 0
    check_as_without_a_move(guest, path, own, link, "r02")

    # With no link, the guest must not run.
    guest, path, own, link = begin("linkless")
    with drain_held(lab, "linkless", "stopping") as drain:
        link().unlink()
        replace(path)
    assert drain.wait(300) == 3
    kept = wait_for(lambda: re.search(r"own image is (/proc/\S+)", fleet.log(SOURCE)), 120)[1]
    assert not list(images.glob(".gangway-*"))
    if "GANGWAY_LAB_OVERLAY" in os.environ:  # that QEMU keeps its images open
        wait_for(lambda: guest.states() == {"r01": "running"}, 120)
        assert writes_to(lab, "linkless", own)
        return
    assert guest.states()["r01"] == "paused" and lab.log("linkless")[-1]["event"] == "pause"
    path.write_bytes(Path(kept).read_bytes())
    guest.domain.resume()
    guest.obey()


def test_late_changes_of_a_definition_are_neither_lost_nor_falsely_confirmed(lab):
    fleet = patient_fleet(lab)
    guest = Guest(fleet, "web")
    guest.domain.setAutostart(True)
    stored = guest.domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    with drain_held(lab, "web", "resumed") as drain:
        fleet.connection(SOURCE).defineXML(stored.replace("</name>", "</name><title>late</title>"))
        command = ["virsh", "-c", fleet.uris[SOURCE], "autostart", "--disable", "web"]
        virsh = subprocess.Popen(command)  # it waits for the move's job
    assert virsh.wait(120) != 0
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "running"}
    folder = wait_for(lambda: events(lab, "kept", "web"), 120)[0]["text"].split("/var/")[1]
    assert "<title>late" in (lab.layout.host(SOURCE).libvirt / folder / "domain.xml").read_text()
    assert not list(lab.layout.guests.glob(".gangway-*"))
    lab.gangway("uncordon", "r01")

    # libvirt itself refuses a domain that has got a snapshot, but would leave this behind.
    domain = fleet.start(SOURCE, "db", devices=qcow2(lab, "db.qcow2"))
    wait_for(lambda: "db" in fleet.running())
    with incoming_qemus_held(lab) as is_held:
        drain = lab.start_drain("r01")
        wait_for(is_held, 120)
        too_long = f"<description>{os.urandom(32 << 10).hex()}</description>"
        checkpoint = f"<domaincheckpoint>{too_long}</domaincheckpoint>"
        domain.checkpointCreateXML(checkpoint)
    assert drain.wait(300) == 3
    assert fleet.running()["db"] == SOURCE and domain.listAllCheckpoints()
