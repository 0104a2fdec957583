"""Domains whose device state is unusual, in its size or in its form."""

import os
import struct

import pytest
from domains import Fleet, xml
from harness import needs_root, wait_for

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"
CHANNEL = "<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>"
UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""
GROWS = """<maxMemory slots='4' unit='GiB'>2</maxMemory>
    <cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
VIRTIO_MEM = """<memory model='virtio-mem'><target><size unit='MiB'>260</size><node>0</node>
    <block unit='MiB'>2</block><requested unit='MiB'>128</requested></target></memory>"""


def test_old_machines_and_virtio_mem_drain_and_drain_back(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.start(SOURCE, "grows", GROWS, VIRTIO_MEM + CHANNEL)
    names, source = ["grows"], fleet.connection(SOURCE)
    for machine in ("pc-i440fx-2.0", "pc-i440fx-2.3", "pc-i440fx-2.4"):
        if f">{machine}<" in source.getCapabilities():
            source.defineXML(xml(machine, "", CHANNEL).replace("'pc'", f"'{machine}'")).create()
            names.append(machine)
    fleet.wait_until_listed(dict.fromkeys(names, SOURCE))
    for here, there in ("r01", "r02"), ("r02", "r01"):
        lab.gangway("uncordon", there)
        fleet.drain(here)
        for name in names:
            ((host, copy),) = fleet.copies(name).items()
            assert host.startswith(there) and copy.state == "running"
    assert not any("cut short" in fleet.log(host) for host in fleet.uris)


def screen_of(fleet, host, number):
    stream, parts = fleet.connection(host).newStream(), []
    fleet.domain(host, "desktop").screenshot(stream, number)
    stream.recvAll(lambda _, data, __: parts.append(data), None)
    stream.finish()
    return b"".join(parts)


def has_buffer(picture):
    """libvirt 9 gives a PPM, and later ones a PNG."""
    return b"1280 800" in picture[:30] or struct.pack(">II", 1280, 800) in picture[:30]


def test_the_pixels_of_virtio_displays_move_and_count_in_the_forecast(lab):
    """The firmware gives each display a buffer of 4 MB."""
    fleet, displays = Fleet(lab), 9
    devices = (
        "<video><model type='vga'/></video>" + "<video><model type='virtio'/></video>" * displays
    )
    definition = xml("desktop", "", devices).replace("</os>", UEFI).replace(">32<", ">256<")
    fleet.connection(SOURCE).defineXML(definition).create()
    wait_for(lambda: has_buffer(screen_of(fleet, SOURCE, displays)), 300)
    fleet.wait_until_listed({"desktop": SOURCE})
    refusal = lab.gangway("drain", "r01", "--dry-run", "--max-pause", "100ms", status=3).stdout
    assert "its pause of about" in refusal

    fleet.domain(SOURCE, "desktop").suspend()
    before = screen_of(fleet, SOURCE, displays)
    fleet.drain("r01")
    assert screen_of(fleet, fleet.running()["desktop"], displays) == before


def test_the_data_of_an_open_vswitch_port_follows_its_domain(lab, monkeypatch):
    """A stand-in for ovs-vsctl has data for the second card, and logs what it is told."""
    program, told = lab.folder / "bin/ovs-vsctl", lab.folder / "told"
    program.parent.mkdir()
    program.write_text(
        f"""#!/bin/sh
        echo "$(hostname) $*" >>{told}
        case "$*" in *"get Interface tap-2 external_ids:PortData") echo '"<a> & b"' ;; esac"""
    )
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
    card = """<interface type='bridge'><source bridge='guests'/><model type='virtio'/>
        <virtualport type='openvswitch'/><target dev='tap-{}'/></interface>"""
    fleet = Fleet(lab, hosts=(1, 1))
    fleet.start(SOURCE, "web", devices=card.format(1) + card.format(2))
    fleet.wait_until_listed({"web": SOURCE})
    fleet.drain("r01")
    (written,) = (line for line in told.read_text().splitlines() if "PortData=" in line)
    assert written.startswith("r02-h01 ")
    assert written.endswith('set Interface tap-2 external_ids:PortData="<a> & b"')
