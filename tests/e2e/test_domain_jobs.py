"""The migration job of a move's last rounds: how QEMU waits in it, and how it ends."""

import contextlib
import ctypes
import json
import os
import socket
import subprocess
import time

import libvirt_qemu
import pytest
from gangway_lab import processes
from harness import needs_root, wait_for
from last_rounds import POWER_OFF, SLEEP, SOURCE, Guest, in_last_rounds, patient_fleet, streamed
from test_domain_arrivals import drain_held
from virt import is_held_on, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

PIDFD_GETFD, SO_SNDBUFFORCE = 438, 32


def ask_qemu(domain, command, **arguments):
    question = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(libvirt_qemu.qemuMonitorCommand(domain, question, 0))["return"]


def wait_until_qemu_waits(domain):
    def stands_still():
        before = streamed(domain)
        time.sleep(0.3)  # three of the ticks in which QEMU writes
        return before and streamed(domain) == before

    wait_for(stands_still)


def await_grace_period(fleet, name):
    """QEMU refuses a device only once it has freed all that waited for RCU."""
    command = ["virsh", "-c", fleet.uris[SOURCE], "qemu-monitor-command", name, "--hmp"]
    subprocess.run([*command, "device_add nothing"], check=True, capture_output=True, timeout=20)


@contextlib.contextmanager
def just_before_the_switchover(lab, fleet, guest):
    """What the guest does in this, the daemon sees only once QEMU has gone on to its save."""
    (qemu,) = qemu_processes(lab, guest.name)
    with in_last_rounds(lab, guest) as (drain, _):
        wait_until_qemu_waits(guest.domain)
        await_grace_period(fleet, guest.name)
        lab.command("strike", "pause", SOURCE)
        yield drain
        ask_qemu(guest.domain, "migrate-set-parameters", **{"max-bandwidth": 1 << 40})
        process = os.pidfd_open(qemu)
        for number in os.listdir(f"/proc/{qemu}/fd"):
            if os.readlink(f"/proc/{qemu}/fd/{number}").startswith("socket:"):
                copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0)
                with socket.socket(fileno=copy) as each:  # its stream then takes all the rest
                    each.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)
        os.close(process)
        wait_for(lambda: ask_qemu(guest.domain, "query-status")["status"] == "finish-migrate")


def test_a_guest_that_powers_off_just_before_the_switchover_is_restarted(lab):
    fleet = patient_fleet(lab, (1, 1))
    guest = Guest(fleet, "web", POWER_OFF, "<on_poweroff>restart</on_poweroff>")
    with just_before_the_switchover(lab, fleet, guest) as drain:
        guest.obey()
        wait_for(lambda: ask_qemu(guest.domain, "query-status")["status"] == "shutdown")
    assert drain.wait(300) == 0
    assert "the guest shut down" in guest.aborts()
    assert guest.states() == {"r02": "running"} and guest.domain.connect().isAlive()
    guest.obey()


def test_a_guest_that_goes_to_sleep_just_before_the_switchover_lives_on(lab):
    fleet = patient_fleet(lab, (1, 1))
    guest = Guest(fleet, "web", SLEEP, "<pm><suspend-to-mem enabled='yes'/></pm>")
    with just_before_the_switchover(lab, fleet, guest) as drain:
        guest.obey()
        wait_for(lambda: guest.states()["r01"] == "suspended")
    assert drain.wait(300) == 0
    assert "the guest went to sleep" in guest.aborts()
    assert guest.states() == {"r02": "running"}
    guest.obey()


def test_a_suspend_outlasts_an_administrators_abort_of_the_job(lab):
    guest = Guest(patient_fleet(lab, (1, 1)), "web")
    with in_last_rounds(lab, guest) as (drain, _):
        wait_until_qemu_waits(guest.domain)
        guest.domain.suspend()
        guest.domain.abortJob()
        wait_for(lambda: not guest.has_job() and guest.states()["r01"] == "paused")
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "paused"}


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
