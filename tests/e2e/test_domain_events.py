"""What a guest, QEMU and an administrator do to a domain while it is being moved."""

import subprocess
import threading
import time
from pathlib import Path

import libvirt
import libvirt_qemu
import pytest
from domains import Fleet, disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import (
    ARM_WATCHDOG,
    EJECT_DIMM,
    PANIC,
    POWER_OFF,
    SLEEP,
    SOURCE,
    Guest,
    in_last_rounds,
    patient_fleet,
)
from virt import incoming_qemus_held, is_held_on, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

NUMA = """<maxMemory slots='2' unit='GiB'>2</maxMemory>
    <cpu><numa><cell cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
DIMM = """<memory model='dimm'><target><size unit='MiB'>16</size><node>0</node></target>
    <alias name='ua-dimm'/></memory>"""
VIRSH_MIGRATE = (
    libvirt.VIR_MIGRATE_LIVE
    | libvirt.VIR_MIGRATE_PEER2PEER
    | libvirt.VIR_MIGRATE_TUNNELLED
    | libvirt.VIR_MIGRATE_PERSIST_DEST
    | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
    | libvirt.VIR_MIGRATE_UNSAFE
)


def test_a_domain_is_not_moved_while_it_shuts_down_for_a_reboot(lab):
    guest = Guest(Fleet(lab), "web")
    guest.domain.reboot()
    drain = lab.start_drain("r01")
    wait_for(lambda: "virsh reboot" in guest.aborts() or drain.poll() is not None, 120)
    assert guest.states()["r01"] == "running"
    guest.obey()
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "running"}


def test_libvirt_can_act_on_what_a_guest_does_in_its_last_rounds(lab):
    fleet = patient_fleet(lab)
    cases = {
        "panic": (PANIC, "<on_crash>restart</on_crash>", "<panic model='isa'/>"),
        "watchdog": (ARM_WATCHDOG, "", "<watchdog model='ib700' action='dump'/>"),
        "poweroff": (POWER_OFF, "<on_poweroff>restart</on_poweroff>", ""),
        "dimm": (EJECT_DIMM, NUMA, DIMM),
    }
    for name, case in cases.items():
        guest = Guest(fleet, name, *case)
        if name == "dimm":
            guest.domain.detachDeviceAlias("ua-dimm", libvirt.VIR_DOMAIN_AFFECT_LIVE)
        with in_last_rounds(lab, guest) as (drain, _):
            guest.obey()
            wait_for(lambda: not guest.has_job(), 120)
        assert drain.wait(300) == 0
        assert guest.states() == {"r02": "running"}
        (host,) = fleet.copies(name)
        assert "ua-dimm" not in fleet.domain(host, name).XMLDesc()
        lab.gangway("uncordon", "r01")


def test_a_domain_moves_although_it_was_taken_up_with_a_block_that_has_since_gone(lab):
    fleet = Fleet(lab)
    lab.command("strike", "kill", SOURCE)
    domain = fleet.start(SOURCE, "web")
    monitor = libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP
    libvirt_qemu.qemuMonitorCommand(domain, "object_add memory-backend-ram,id=m,size=22M", monitor)
    lab.command("undo", "kill")
    fleet.wait_until_listed({"web": SOURCE})
    (pid,) = qemu_processes(lab, "web")

    def has_block():
        lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
        ranges = (line.split()[0].split("-") for line in lines)
        return any(int(end, 16) - int(start, 16) == 22 << 20 for start, end in ranges)

    assert has_block()
    libvirt_qemu.qemuMonitorCommand(domain, "object_del m", monitor)
    wait_for(lambda: not has_block())
    fleet.drain("r01")
    assert fleet.running()["web"].startswith("r02")


def test_a_domain_is_paused_afterwards_only_if_its_user_suspended_it(lab):
    fleet = patient_fleet(lab)
    guest = Guest(fleet, "suspended")
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
        # The command waits for the stopped host, and the source does not.
        cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
        cancelling.start()
        wait_for(lambda: not guest.has_job())
    cancelling.join()
    drain.wait(300)
    wait_for(lambda: not guest.has_job() and guest.states() == {"r01": "paused"}, 120)
    lab.gangway("uncordon", "r01")

    guest.domain.resume()
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "paused"}
    lab.gangway("uncordon", "r01")

    # No machine has fewer devices.
    name = "tiny"
    fleet.connection(SOURCE).defineXML(
        f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>16</memory>
        <os><type arch='x86_64' machine='microvm'>hvm</type></os>
        <devices><memballoon model='none'/><controller type='usb' model='none'/></devices></domain>"""
    ).create()
    wait_for(lambda: fleet.running().get(name) == SOURCE)
    fleet.drain("r01")
    assert [copy.state for copy in fleet.copies(name).values()] == ["running"]


def test_a_suspend_in_the_last_rounds_outlasts_a_restart_of_libvirtd(lab):
    fleet = patient_fleet(lab)
    guest = Guest(fleet, "web")
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
        lab.command("strike", "kill-libvirtd", SOURCE)
        cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
        cancelling.start()
        wait_for(lambda: "cancelling a domain's migration" in fleet.log(SOURCE), 120)
        lab.command("undo", "kill-libvirtd")
    cancelling.join()
    drain.wait(300)
    fleet._connections.pop(SOURCE, None)
    wait_for(lambda: lab.vms()["web"]["state"] == "suspended", 120)
    assert guest.states() == {"r01": "paused"}
    fleet.domain(SOURCE, "web").resume()
    fleet.drain("r01")
    assert guest.states() == {"r02": "running"}


def test_a_guest_with_unplugged_memory_is_moved(lab):
    fleet = patient_fleet(lab)
    pluggable = """<memory model='virtio-mem'><target><size unit='MiB'>224</size><node>0</node>
        <block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>"""
    guest = Guest(fleet, "web", more=NUMA.replace("'32'", "'256'"), devices=pluggable)
    fleet.drain("r01")
    assert guest.states() == {"r02": "running"}


def test_the_dry_run_and_the_doctor_name_the_domains_that_a_drain_refuses(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    guest = Guest(fleet, "asleep", SLEEP)
    with incoming_qemus_held(lab) as is_held:
        drain = lab.start_drain("r01")
        wait_for(is_held, 120)
        guest.obey()
        wait_for(lambda: guest.states()["r01"] == "suspended", 120)
    assert drain.wait(300) == 3
    assert "went to sleep" in guest.aborts()
    assert "suspended itself" in fleet.drain("r01", "--dry-run", status=3)
    assert "suspended itself" in lab.gangway("doctor", "r01", status=3).stdout
    guest.domain.pMWakeup()
    wait_for(lambda: guest.states()["r01"] == "running", 120)
    fleet.drain("r01", "--dry-run")
    guest.domain.destroy()
    lab.gangway("uncordon", "r01")

    # QEMU 7.2 crashes if it must save a domain whose first disks are inactive.
    images = [lab.layout.guests / name for name in ("first", "second")]
    for image in images:
        image.write_bytes(bytes(1 << 16))
    domain, host = fleet.start(SOURCE, "web", devices=disk(images[0])), "r02-h01"
    fleet.wait_until_listed({"web": SOURCE})
    domain.suspend()
    domain.migrateToURI3(fleet.uris[host], {}, VIRSH_MIGRATE)
    fleet.wait_until_listed({"web": host})
    fleet.domain(host, "web").attachDevice(disk(images[1]).replace("vda", "vdb"))
    foretold = lab.start_drain("r02", "--dry-run").wait(300)
    assert lab.start_drain("r02").wait(300) == foretold
    assert [copy.state for copy in fleet.copies("web").values()] == ["paused"]


def test_a_suspended_domain_can_be_resized_after_an_abort_and_after_a_move(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    domain = Guest(fleet, "web").domain
    wait_for(lambda: lab.log("web"))
    domain.suspend()
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("web", "paused", None)
    drain = lab.start_drain("r01")
    wait_for(lambda: breakpoints.caught_on("web", "paused"))
    # The source's QEMU saves its state, and the destination's never loads it.
    ((arriving, there),) = (x for x in qemu_processes(lab, "web").items() if x[1] != SOURCE)
    processes.freeze([arriving])
    breakpoints.release("web", "paused", None)
    wait_for(lambda: is_held_on(lab, there))
    lab.gangway("cordon", "r02")
    processes.kill([arriving])
    assert drain.wait(300) == 3
    domain.blockResize("vda", 2 << 10)

    lab.gangway("uncordon", "r02")
    fleet.drain("r01")
    lab.gangway("uncordon", "r01")
    fleet.domain(fleet.running()["web"], "web").blockResize("vda", 3 << 10)
    fleet.drain("r02")
    assert [copy.state for copy in fleet.copies("web").values()] == ["paused"]


def test_a_command_that_waits_for_the_move_does_not_succeed_on_the_stopped_source(lab):
    fleet = patient_fleet(lab)
    guest = Guest(fleet, "web")
    overlay = lab.layout.guests / "overlay.qcow2"
    command = ["virsh", "-c", fleet.uris[SOURCE], "snapshot-create-as", "web", "--disk-only"]
    with in_last_rounds(lab, guest) as (drain, _):
        virsh = subprocess.Popen([*command, "--diskspec", f"vda,file={overlay}"])
        time.sleep(2)  # if it has not begun to wait by then, it fails all the same
    assert virsh.wait(120) != 0
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "running"} and not overlay.exists()
    copies = lab.layout.host(SOURCE).libvirt / "lib/libvirt/gangway"
    assert list(copies.rglob("domain.xml"))


@pytest.mark.long
def test_the_list_warns_of_a_host_whose_libvirtd_has_died(lab):
    fleet, host = Fleet(lab), "r02-h01"
    fleet.start(host, "web")
    fleet.wait_until_listed({"web": host})
    lab.command("strike", "kill-libvirtd", host)
    wait_for(lambda: host in lab.gangway("vm", "list").stderr)
    lab.command("undo", "kill-libvirtd")
    wait_for(lambda: host not in lab.gangway("vm", "list").stderr)
