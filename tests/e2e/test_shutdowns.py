"""A group may have its domains shut down if they cannot move. Nothing else is ever shut down."""

import json

import libvirt_qemu
from domains import Fleet, disk, xml
from harness import needs_root, wait_for
from virt import Copy

pytestmark = needs_root

HOST = "r01-h01"


def monitor(domain, command):
    libvirt_qemu.qemuMonitorCommand(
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
    assert "asked to shut down: cache" in fleet.drain("r01", "--dry-run")

    drain = lab.start_drain("r01")
    wait_for(lambda: pressed(lab))
    assert fleet.copy(HOST, "cache").state == "running" and drain.poll() is None
    cache.destroy()  # it has no system that would heed its power button
    assert drain.wait(120) == 3 and pressed(lab) == ["cache"]
    assert "is transient" in json.dumps(lab.events("transient"))
    assert "could not move: cache." in lab.gangway("drains", "report", status=3).stdout
    assert fleet.copies("cache") == {HOST: Copy("shut off", True, False)}
