"""Domains whose QEMU has far more addresses than memory."""

import json
import re
from pathlib import Path

import pytest
from domains import Fleet, xml
from gangway_lab.libvirt_host import virsh
from harness import needs_root, wait_for

pytestmark = needs_root

SOURCE, THERE = "r01-h01", "r02-h01"
MIB = 1 << 20
VIRTIO_MEM = """<memory model='virtio-mem'><target><size unit='GiB'>768</size><node>0</node>
    <block unit='MiB'>2</block><requested>0</requested></target></memory>"""


def test_unplugged_memory_takes_no_room_and_costs_the_daemons_nothing(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    more = """<maxMemory slots='2' unit='GiB'>770</maxMemory>
        <cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
    fleet.start(SOURCE, "web", more, VIRTIO_MEM)
    fleet.wait_until_listed({"web": SOURCE})
    size = lambda: int(lab.vms()["web"]["memory_bytes"])
    assert size() == 32 * MIB

    assert "is not staged" not in lab.gangway("stage", "r01").stdout
    fleet.drain("r01", "--report", str(lab.folder / "report.json"))
    (move,) = json.loads((lab.folder / "report.json").read_text())["moves"]
    assert int(move["stats"]["pause"]["source"]["pages_read"]) < 32 * MIB // 4096
    for host in SOURCE, THERE:
        status = Path(f"/proc/{lab.hosts()[host]['pid']}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < 200 * MIB

    virsh(lab.layout.host(THERE), "update-memory-device", "web", "--requested-size", "64MiB")
    virsh(lab.layout.host(THERE), "desc", "web", "--live", "grown")  # this guest plugs nothing
    wait_for(lambda: size() == 96 * MIB)


@pytest.mark.long
def test_a_domain_moves_however_large_its_qemus_heap_is(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    features = "<features><acpi/><tcg><tb-cache unit='MiB'>64</tb-cache></tcg></features>"
    text = xml("big", "<vcpu>128</vcpu>").replace("<features><acpi/></features>", features)
    fleet.connection(SOURCE).defineXML(text).create()
    fleet.wait_until_listed({"big": SOURCE})
    fleet.drain("r01")
    assert fleet.copy(THERE, "big").state == "running"
