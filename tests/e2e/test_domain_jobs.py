"""The migration job of a move's last rounds: the save of the devices in it, and how it ends."""

import json
import os
import subprocess
from pathlib import Path

import libvirt_qemu
import pytest
from domains import disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import PANIC, POWER_OFF, SLEEP, SOURCE, Guest, HeldCalls
from last_rounds import in_last_rounds, patient_fleet
from test_domain_arrivals import drain_held
from virt import anchors, is_held_on, libvirtd_of, move_files, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

SAVE = "xen-save-devices-state"


def ask_qemu(domain, command, **arguments):
    question = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(libvirt_qemu.qemuMonitorCommand(domain, question, 0))["return"]


def run_state(guest):
    return ask_qemu(guest.domain, "query-status")["status"]


def fleet_with_held_calls(lab):
    fleet = patient_fleet(lab, (1, 1))
    return fleet, HeldCalls(lab, fleet), lambda: lab.start_drain("r01", max_pause="60s")


def fifos(lab):
    return list(lab.layout.host(SOURCE).libvirt.glob("lib/libvirt/qemu/domain-*/gangway-devices"))


def is_writing_to_a_pipe(pid):
    with open(f"/proc/{pid}/wchan") as waits_in:
        return "pipe_write" in waits_in.read()


def open_fifos(pid):
    links = (os.path.realpath(link) for link in Path(f"/proc/{pid}/fd").iterdir())
    return [link for link in links if "gangway-devices" in link]


@pytest.mark.parametrize("deed", ["powers off", "panics"])
def test_a_guest_that_fails_just_before_its_pause_is_restarted(lab, deed):
    fleet, calls, start_drain = fleet_with_held_calls(lab)
    *definition, state, reason = {
        "powers off": (
            POWER_OFF,
            "<on_poweroff>restart</on_poweroff>",
            "",
            "shutdown",
            "shut down",
        ),
        "panics": (
            PANIC,
            "<on_crash>restart</on_crash>",
            "<panic model='isa'/>",
            "guest-panicked",
            "panicked",
        ),
    }[deed]
    guest = Guest(fleet, "web", *definition)
    with calls.before_the_stop(start_drain) as drain:
        guest.obey()
        wait_for(lambda: run_state(guest) == state)
    assert drain.wait(300) == 0
    assert f"the guest {reason}" in guest.aborts()
    assert guest.states() == {"r02": "running"} and guest.domain.connect().isAlive()
    guest.obey()


def test_a_guest_that_goes_to_sleep_just_before_its_pause_sleeps_on(lab):
    fleet, calls, start_drain = fleet_with_held_calls(lab)
    guest = Guest(fleet, "web", SLEEP, "<pm><suspend-to-mem enabled='yes'/></pm>")
    with calls.before_the_stop(start_drain) as drain:
        guest.obey()
        wait_for(lambda: guest.states()["r01"] == "suspended")
    assert drain.wait(300) == 3
    wait_for(lambda: not move_files(lab))
    assert guest.states() == {"r01": "suspended"} and run_state(guest) == "suspended"
    guest.domain.pMWakeup()
    guest.obey()


def test_a_suspend_outlasts_an_administrators_abort_of_the_job(lab):
    guest = Guest(patient_fleet(lab, (1, 1)), "web")
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
        guest.domain.abortJob()
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "paused"}


@pytest.mark.parametrize("blocker", ["nvme", "vmdk"])
def test_a_blocker_that_comes_after_the_job_has_begun_ends_the_move(lab, blocker):
    """The save would crash QEMU with the first, and pass over the second."""
    fleet, calls, start_drain = fleet_with_held_calls(lab)
    guest, image = Guest(fleet, "web"), lab.layout.guests / "late.vmdk"
    subprocess.run(["qemu-img", "create", "-qf", "vmdk", image, "1M"], check=True)
    with calls.before_command("query-migrate", start_drain) as drain:
        if blocker == "nvme":
            ask_qemu(guest.domain, "device_add", driver="nvme", serial="late", id="late")
        else:
            file = {"driver": "file", "filename": str(image)}
            ask_qemu(
                guest.domain, "blockdev-add", driver="vmdk", file=file, **{"node-name": "late"}
            )
    assert drain.wait(300) == 3
    assert "cannot migrate domain" in guest.aborts() and blocker in guest.aborts()
    assert guest.states() == {"r01": "running"} and run_state(guest) == "running"


def test_a_disk_that_qemu_cannot_give_up_ends_the_move(lab):
    """Its checkpoint's bitmap is stored only then. QEMU 10 reports success all the same."""
    fleet, calls, start_drain = fleet_with_held_calls(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    domain = fleet.start(SOURCE, "db", devices=disk(image).replace("'raw'", "'qcow2'"))
    domain.checkpointCreateXML("<domaincheckpoint/>")
    fleet.wait_until_listed({"db": SOURCE})
    (qemu,) = qemu_processes(lab, "db")
    with calls.before_command(SAVE, start_drain) as drain:
        subprocess.run(["chattr", "+i", image], check=True)
    try:
        wait_for(lambda: "aborted: " in fleet.log(SOURCE) or drain.poll() is not None, 120)
    finally:
        subprocess.run(["chattr", "-i", image], check=True)
    (abort, *_) = (line for line in fleet.log(SOURCE).splitlines() if "aborted: " in line)
    assert "could not give up the disk" in abort or "bdrv_inactivate_all() failed" in abort
    assert drain.wait(300) == 0
    assert [copy.state for copy in fleet.copies("db").values()] == ["running"]


@pytest.mark.parametrize("qemu", ["is stopping", "has yet to open the FIFO", "is held"])
@pytest.mark.parametrize("anchor", ["lives", "dies too"])
def test_a_guest_runs_on_if_its_daemon_dies_in_the_pause(lab, qemu, anchor):
    fleet, calls, _ = fleet_with_held_calls(lab)
    guest = Guest(fleet, "web", (POWER_OFF[0], 1))
    (pid,) = qemu_processes(lab, "web")
    start_drain = lambda: lab.start_drain("r01", "--verify", "full", max_pause="60s")

    def kill():
        if anchor == "dies too":
            processes.kill(list(anchors(lab)))
        lab.command("strike", "kill", SOURCE)

    if qemu == "is stopping":
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set("web", "stopping", None)
        drain = start_drain()
        wait_for(lambda: breakpoints.caught_on("web", "stopping"), 120)
        kill()
        breakpoints.release("web", "stopping", None)
    else:
        with calls.before_command(SAVE, start_drain) as drain:
            lab.command("strike", "pause", "r02-h01")
            if qemu != "is held":
                kill()
        if qemu == "is held":
            wait_for(lambda: is_writing_to_a_pipe(pid))
            kill()
        lab.command("undo", "pause")
    if anchor == "lives":
        wait_for(lambda: guest.states()["r01"] == "running")
        guest.obey()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "running"}
    guest.obey()


@pytest.mark.parametrize("daemon", ["runs", "is frozen"])
def test_a_guest_outlives_a_restart_of_libvirtd_in_its_save(lab, daemon):
    fleet, calls, start = fleet_with_held_calls(lab)
    guest = Guest(fleet, "web", (POWER_OFF[0], 1))
    (qemu,) = qemu_processes(lab, "web")
    with calls.before_command(SAVE, start) as drain:
        lab.command("strike", "pause", "r02-h01")
    wait_for(lambda: is_writing_to_a_pipe(qemu))
    if daemon == "is frozen":
        lab.command("strike", "pause", SOURCE)
    lab.command("strike", "kill-libvirtd", SOURCE)
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(SOURCE)
    assert not is_writing_to_a_pipe(qemu)  # or its answer would come after libvirtd's greeting
    assert ask_qemu(fleet.domain(SOURCE, "web"), "query-name") == {"name": "web"}
    lab.command("undo", "pause")
    drain.wait(300)
    assert guest.states() == {"r02": "running"}
    guest.obey()


def test_the_start_of_another_of_libvirts_daemons_leaves_qemu_held(lab):
    fleet, calls, start = fleet_with_held_calls(lab)
    guest = Guest(fleet, "web", (POWER_OFF[0], 1))
    (qemu,) = qemu_processes(lab, "web")
    with calls.before_command(SAVE, start) as drain:
        lab.command("strike", "pause", "r02-h01")
    wait_for(lambda: is_writing_to_a_pipe(qemu))
    inside = ["nsenter", "--mount", "--target", str(libvirtd_of(lab, SOURCE))]
    hook = ["/etc/libvirt/hooks/daemon.d/gangway-move", "-", "start", "-", "start"]
    subprocess.run(inside + hook, check=True)
    assert is_writing_to_a_pipe(qemu)
    lab.command("undo", "pause")
    assert drain.wait(300) == 0 and not guest.aborts()


def test_the_fifo_is_made_before_the_guest_stops(lab):
    fleet, calls, start = fleet_with_held_calls(lab)
    Guest(fleet, "web")
    with calls.before_the_stop(start) as drain:
        assert fifos(lab)
    assert drain.wait(300) == 0


def test_a_machine_with_a_channel_and_less_than_a_page_of_devices_is_held_too(lab):
    fleet, calls, start = fleet_with_held_calls(lab)
    domain = fleet.connection(SOURCE).defineXML(
        """<domain type='qemu'><name>tiny</name><memory unit='MiB'>16</memory>
        <os><type arch='x86_64' machine='microvm'>hvm</type></os>
        <devices><memballoon model='none'/><controller type='usb' model='none'/>
        <controller type='virtio-serial' ports='2'><address type='virtio-mmio'/></controller>
        <channel type='unix'><target type='virtio' name='org.example'/></channel>
        </devices></domain>"""
    )
    domain.create()
    fleet.wait_until_listed({"tiny": SOURCE})
    (qemu,), devices = qemu_processes(lab, "tiny"), lab.folder / "devices"
    ask_qemu(domain, SAVE, filename=str(devices), live=False)
    assert devices.stat().st_size < 4096
    with calls.before_command(SAVE, start) as drain:
        lab.command("strike", "pause", "r02-h01")
    wait_for(lambda: is_writing_to_a_pipe(qemu), 20)
    lab.command("undo", "pause")
    assert drain.wait(300) == 0 and "aborted" not in fleet.log(SOURCE)
    assert fleet.copies("tiny")["r02-h01"].state == "running"


def test_a_cancelled_save_leaves_no_file(lab):
    fleet, calls, _ = fleet_with_held_calls(lab)
    # With this card, QEMU saves its devices in more than one write.
    card = """<interface type='bridge'><source bridge='guests'/><model type='e1000e'/>
        <rom enabled='no'/></interface>"""
    guest = Guest(fleet, "web", (POWER_OFF[0], 1), devices=card)
    (pid,) = qemu_processes(lab, "web")
    with calls.before_command(SAVE, lambda: lab.start_drain("r01", max_pause="60s")) as drain:
        lab.command("strike", "pause", "r02-h01")
    wait_for(lambda: is_writing_to_a_pipe(pid))
    (fifo,) = fifos(lab)
    assert fifo.is_fifo() and fifo.stat().st_uid == os.stat(f"/proc/{pid}").st_uid
    lab.command("strike", "kill", "r02-h01")
    wait_for(lambda: guest.states()["r01"] == "running")
    guest.obey()
    assert not fifos(lab) and not open_fifos(pid)
    lab.command("undo", "pause")
    lab.command("undo", "kill")
    assert drain.wait(300) == 0


def test_a_guest_is_announced_at_its_source_after_a_late_abort(lab):
    card = """<interface type='bridge'><source bridge='guests'/><model type='e1000'/>
        <target dev='tap-web'/><rom enabled='no'/></interface>"""
    guest = Guest(patient_fleet(lab, (1, 1)), "web", devices=card)
    sent = lambda: guest.domain.interfaceStats("tap-web")[5]
    assert sent() == 0
    with drain_held(lab, "web", "paused") as (_, arriving, destination):
        processes.freeze([arriving])
    wait_for(lambda: is_held_on(lab, destination))
    lab.gangway("cordon", "r02")
    processes.kill([arriving])
    wait_for(lambda: guest.states() == {"r01": "running"})
    wait_for(lambda: sent() > 0, 20)
