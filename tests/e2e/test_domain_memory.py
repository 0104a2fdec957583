"""A domain's memory and its device state are of one moment."""

import json
import threading

import libvirt
import libvirt_qemu
import pytest
from domains import xml
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import patient_fleet
from virt import qemu_processes

pytestmark = needs_root

SOURCE = "r01-h01"


def monitor_is_silent(domain):
    """QEMU runs a command only with its main lock, which it also needs to serve a channel."""

    def ask():
        try:
            libvirt_qemu.qemuMonitorCommand(domain, '{"execute":"query-status"}', 0)
        except libvirt.libvirtError:
            pass

    asking = threading.Thread(target=ask, daemon=True)
    asking.start()
    asking.join(2)
    return asking.is_alive()


def give_breakpoints(lab, name):
    spec = {"seed": 1, "name": name, "number": 1, "vms": {"name": name, "memory": 32 << 20}}
    spec["log"] = str(lab.layout.guest_log(name))
    lab.layout.guest_spec(name).write_text(json.dumps(spec))


def drain_until_held(lab, fleet, name, limit):
    """Stops the destination's daemon as the pause begins, so that the pause cannot go on."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, "stopping", None)
    drain = lab.start_drain("r01", "--verify", "full", max_pause=limit)  # it makes no quiet stop
    wait_for(lambda: breakpoints.caught_on(name, "stopping"))
    (destination,) = set(qemu_processes(lab, name).values()) - {SOURCE}
    lab.command("strike", "pause", destination)
    breakpoints.release(name, "stopping", None)
    return drain, destination


@pytest.mark.long
def test_qemu_is_held_until_the_memory_has_been_sent(lab):
    fleet = patient_fleet(lab)
    give_breakpoints(lab, "web")
    # The barest q35 machine has less device state than any other that is usual.
    domain = fleet.connection(SOURCE).defineXML(xml("web").replace("'pc'", "'q35'"))
    domain.create()
    fleet.wait_until_listed({"web": SOURCE})

    drain, destination = drain_until_held(lab, fleet, "web", "60s")
    other = libvirt.open(fleet.uris[SOURCE]).lookupByName("web")
    wait_for(lambda: monitor_is_silent(other), 30)
    # The source gives the destination up, in the middle of QEMU's save.
    lab.command("strike", "kill", destination)
    wait_for(lambda: "aborted" in fleet.log(SOURCE))
    lab.command("undo", "pause")
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    host = fleet.running()["web"]
    assert fleet.domain(host, "web").state()[0] == libvirt.VIR_DOMAIN_RUNNING


@pytest.mark.long
def test_a_suspended_domain_with_the_least_memory_is_moved(lab):
    fleet = patient_fleet(lab)
    give_breakpoints(lab, "empty")
    firmware = lab.layout.guests / "empty.rom"
    firmware.write_bytes(bytes((64 << 10) - 16) + b"\xfa\xf4".ljust(16, b"\0"))  # cli; hlt
    empty = xml("empty").replace("</os>", f"<loader type='rom'>{firmware}</loader></os>")
    domain = fleet.connection(SOURCE).createXML(empty.replace(">32<", ">4<"))
    domain.suspend()
    fleet.wait_until_listed({"empty": SOURCE})

    fleet.drain("r01")
    assert fleet.domain(fleet.running()["empty"], "empty").state()[0] == libvirt.VIR_DOMAIN_PAUSED
