"""What becomes of the domains of a host that loses power, and of that host's copies of them."""

import pytest
from domains import NOVA, Fleet, xml
from harness import needs_root, wait_for
from virt import Copy

pytestmark = needs_root

LOST, NEIGHBOUR = "r01-h01", "r01-h02"
AUTOSTARTED = Copy("running", True, True)


def starts_on(lab, host, name):
    log = lab.layout.host(host).libvirt / f"log/libvirt/qemu/{name}.log"
    return log.read_text().count("starting up libvirt version")


def test_domains_are_started_elsewhere_and_their_old_host_keeps_nothing(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.start(LOST, "web", autostart=True)
    fleet.start(LOST, "nova", NOVA)
    fleet.start(LOST, "stopped", autostart=False)
    fleet.connection(LOST).createXML(xml("transient"))
    fleet.wait_until_listed(dict.fromkeys(["web", "nova", "stopped", "transient"], LOST))
    fleet.domain(LOST, "stopped").destroy()
    lab.gangway("vm", "label", "web", "--group", "latest")
    fleet.wait_until_listed(dict.fromkeys(["web", "nova", "transient"], LOST))

    fleet.cut_power(LOST)
    fleet.wait_until_listed({"web": NEIGHBOUR, "transient": NEIGHBOUR})
    assert "latest" in fleet.domain(NEIGHBOUR, "web").XMLDesc()
    assert fleet.copy(NEIGHBOUR, "transient") == Copy("running", False, False)
    assert "OpenStack Nova manages it" in lab.gangway("events").stdout

    lab.command("undo", "power-loss")
    wait_for(lambda: fleet.copies("web") == {NEIGHBOUR: AUTOSTARTED})
    assert starts_on(lab, LOST, "web") == 1
    for name in ("nova", "stopped"):
        assert fleet.copies(name) == {LOST: Copy("shut off", True, False)}
    fleet.domain(LOST, "nova").create()


@pytest.mark.long
def test_with_restarts_off_domains_wait_for_their_host_or_for_other_tools(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    control_hosts = [name for name in lab.hosts() if name not in fleet.uris]
    fleet.configure(control_hosts, "control", restart_domains=False)
    fleet.start(LOST, "waits", autostart=True)
    definition = fleet.start(LOST, "rescued", autostart=True).XMLDesc()
    fleet.wait_until_listed({"waits": LOST, "rescued": LOST})

    fleet.cut_power(LOST)
    wait_for(lambda: {vm["state"] for vm in lab.vms().values()} == {"failed"})
    assert "restart_domains is off" in lab.vms()["waits"]["last_error"]
    fleet.connection(NEIGHBOUR).createXML(definition)
    wait_for(lambda: fleet.running() == {"rescued": NEIGHBOUR})

    lab.command("undo", "power-loss")
    fleet.wait_until_listed({"waits": LOST, "rescued": NEIGHBOUR})
    assert fleet.copies("waits") == {LOST: AUTOSTARTED}
    wait_for(lambda: fleet.copies("rescued")[LOST] == Copy("shut off", True, False))
    assert starts_on(lab, LOST, "rescued") == 1
