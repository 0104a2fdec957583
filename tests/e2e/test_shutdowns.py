"""A group may have its domains shut down if they cannot move. Nothing else is ever shut down."""

import libvirt_qemu
import pytest
from domains import Fleet, disk, xml
from harness import needs_root, wait_for
from virt import Copy

pytestmark = needs_root

HOST = "r01-h01"
# A boot sector that heeds ACPI's power button.
OBEDIENT = bytes.fromhex(
    "ba0206 b80001 ef"  # enable the button
    "ba0006 fb f4 fa ed f6c401 74f7"  # halt until it is pressed
    "ba0406 b80020 ef ebfe"  # switch off
).ljust(510, b"\0") + bytes.fromhex("55aa")


def monitor(domain, command):
    return libvirt_qemu.qemuMonitorCommand(
        domain, command, libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP
    )


def pressed(lab):
    """The domains whose power buttons QEMU has seen pressed."""
    logs = (lab.layout.host(HOST).libvirt / "log/libvirt/qemu").glob("*.log")
    return [log.stem for log in logs if "qemu_system_powerdown_request" in log.read_text()]


def test_only_a_domain_whose_group_allows_it_is_asked_to_shut_down(lab):
    fleet = Fleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)

    def stuck(name):
        (file := lab.layout.guests / name).write_bytes(bytes(1 << 20))
        return disk(file).replace("type='raw'", "type='raw' cache='unsafe'")

    cache, other = (fleet.start(HOST, name, devices=stuck(name)) for name in ("cache", "other"))
    transient = fleet.connection(HOST).createXML(xml("transient", devices=stuck("transient")))
    fleet.start(HOST, "web")
    fleet.wait_until_listed(dict.fromkeys(["cache", "other", "transient", "web"], HOST))
    for domain in (cache, other, transient):
        monitor(domain, "log trace:qemu_system_powerdown_request")
    lab.gangway("vm", "label", "cache", "transient", "web", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")

    assert "asked to shut down" not in fleet.drain("r01", "--dry-run", status=3)
    fleet.drain("r01", status=3)  # since `other` stays, a shutdown would be in vain
    assert fleet.running()["web"] != HOST and not pressed(lab)
    other.destroy()
    wait_for(lambda: "other" not in fleet.running())
    assert "asked to shut down" not in fleet.drain("r01", "--dry-run", status=3)
    fleet.drain("r01", status=3)  # a transient domain is spared, and so stays too
    assert not pressed(lab)
    transient.destroy()
    wait_for(lambda: "transient" not in fleet.running())
    assert "asked to shut down: cache" in fleet.drain("r01", "--dry-run")

    drain = lab.start_drain("r01")
    wait_for(lambda: pressed(lab))
    assert fleet.copy(HOST, "cache").state == "running" and drain.poll() is None
    cache.destroy()  # it has no system that would heed its power button
    assert drain.wait(120) == 0 and pressed(lab) == ["cache"]
    assert "could not move: cache." in lab.gangway("drains", "report").stdout
    assert fleet.copies("cache") == {HOST: Copy("shut off", True, False)}


def start_obedient(lab, fleet):
    """It cannot move, and its group has --shut-down."""
    lab.layout.guests.mkdir(exist_ok=True)
    (file := lab.layout.guests / "cache").write_bytes(OBEDIENT.ljust(1 << 20, b"\0"))
    unsafe = disk(file).replace("type='raw'", "type='raw' cache='unsafe'")
    domain = fleet.start(HOST, "cache", devices=unsafe)
    fleet.wait_until_listed({"cache": HOST})
    lab.gangway("vm", "label", "cache", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")
    return domain


def test_a_guest_shuts_down_for_a_drain_unless_it_is_suspended(lab):
    fleet = Fleet(lab)
    domain = start_obedient(lab, fleet)
    wait_for(lambda: "0x0100" in monitor(domain, "i /h 0x602"))
    domain.suspend()
    wait_for(lambda: lab.vms()["cache"]["state"] == "suspended")
    assert "asked to shut down" not in fleet.drain("r01", "--dry-run", status=3)
    fleet.drain("r01", status=3)
    domain.resume()
    wait_for(lambda: lab.vms()["cache"]["state"] == "running")
    assert "could not move: cache." in fleet.drain("r01")
    assert fleet.copies("cache") == {HOST: Copy("shut off", True, False)}


def test_the_dry_run_knows_that_a_transient_domain_is_spared(lab):
    fleet = Fleet(lab)
    start_obedient(lab, fleet).undefine()
    fleet.drain("r01", "--dry-run", status=3)


@pytest.mark.long
def test_a_domain_is_spared_while_a_host_that_is_closed_for_now_could_run_it(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    cache = fleet.start(HOST, "cache")
    fleet.wait_until_listed({"cache": HOST})
    monitor(cache, "log trace:qemu_system_powerdown_request")
    lab.gangway("vm", "label", "cache", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")
    fleet.connection("r02-h01").defineXML(xml("cache"))  # so that host refuses it
    assert "asked to shut down" not in fleet.drain("r01", "--to", "r02", "--dry-run", status=3)
    lab.gangway("cordon", "r03")
    assert "asked to shut down" not in fleet.drain("r01", "--dry-run", status=3)
    drain = lab.start_drain("r01")
    wait_for(lambda: pressed(lab) or drain.poll() is not None)
    assert not pressed(lab) and drain.returncode == 3

    fleet.connection("r03-h01").defineXML(xml("cache"))
    assert "asked to shut down: cache" in fleet.drain("r01", "--dry-run")
    drain = lab.start_drain("r01")
    wait_for(lambda: pressed(lab))
    cache.destroy()
    assert drain.wait(120) == 0
