"""A SCSI disk is grown with `virsh blockresize` while its domain's move sends its first pages. The
guest hears of it, reads the new capacity, and writes to the new space. Those writes must go on
working after the move. With `control`, the disk is grown just before the drain."""

# Breaks: A1 B3

import struct
import sys

import libvirt
from disk_jobs import disk_xml
from harness import wait_for
from small import A, end_of, image, run, soon, start_drain
from tiny import moves

# A boot sector with a driver for the virtio-scsi in slot 8. It keeps writing the disk's last sector.
# As Linux does, it reads the capacity again when the disk reports a unit attention. At 0x500 it has
# four words: that sector's number, the counts of good and of failed writes, and the last error's code.
# Its source is the .S file of this name.
CODE = bytes.fromhex(
    "31c08ed88ec08ed0bc0070fcbf0005b90800f3abbf0080b90020f3ab66b810400080baf80c66efb2fced24fc89c58d5612b0"
    "00eeb003ee8d560eb80200ef8d560866b80800000066ef8d5612b007eec706008000b0c60608803366c7060c8001000100c7"
    "061e800200c6062c8002c606009001c60600b001c706108000b1c70618806c00c6061c8003c706208000b2c70628800800c6"
    "0613b02566c70615b000000000c6061bb000e8580075cb66a100b266a315b0660fc866a30005c706108000b2c70618800002"
    "c6061c8001c706208000b1c70628806c00c60613b02ac6061bb001e81d00750766ff060405ebf4803e0eb106748266ff0608"
    "05a018b1a20c05ebe0fbf4ff0602908d5610b80200efa102903b0602a075fa833e0ab100c3"
)
CONTROLLER = """<controller type='scsi' model='virtio-scsi'>
    <address type='pci' bus='0' slot='8' function='0'/></controller>"""
OLD, NEW = 8 << 20, 16 << 20


def counts(domain):
    return struct.unpack("<4I", domain.memoryPeek(0x500, 16, libvirt.VIR_MEMORY_PHYSICAL))


def grow(domain):
    domain.blockResize("sda", NEW, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES)
    wait_for(lambda: counts(domain)[0] == NEW // 512 - 1)
    before = counts(domain)[1]
    wait_for(lambda: counts(domain)[1] > before + 3)
    assert counts(domain)[2] == 0


def case(lab, fleet):
    boot = image(lab.layout.guests / "boot.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
    data = image(lab.layout.guests / "data.img", size=OLD)
    devices = disk_xml(boot, more="<boot order='1'/>") + disk_xml(data, target="sda", bus="scsi")
    domain = fleet.start(A, "db", devices=devices + CONTROLLER)
    fleet.wait_until_listed({"db": A})
    wait_for(lambda: counts(domain)[0] == OLD // 512 - 1 and counts(domain)[1] > 3)
    if "control" in sys.argv:
        grow(domain)
    # The source waits for the destination's answer meanwhile, and has no job. In a real move the
    # first round is the same, and lasts for seconds or minutes.
    gate, reached = lab.folder / "gate", lab.folder / "reached"
    gate.touch()
    for host in fleet.uris:
        hook = lab.layout.host(host).libvirt / "etc/hooks/qemu.d/wait"
        hook.write_text(
            f'#!/bin/sh\n[ "$2" = started ] || exit 0\ntouch {reached}\n'
            f"while [ -e {gate} ]; do sleep 0.1; done\n"
        )
        hook.chmod(0o755)
    drain = start_drain(lab, "r01")
    wait_for(reached.exists)  # the destination's QEMU has opened the disk
    if "control" not in sys.argv:
        grow(domain)
    gate.unlink()
    print("the drain:", end_of(lab, drain), [move["outcome"] for move in moves(lab)])
    host = fleet.running()["db"]
    assert host != A
    moved = fleet.domain(host, "db")
    before = counts(moved)
    soon(lambda: sum(counts(moved)[1:3]) > sum(before[1:3]) + 20, 60)
    _, good, failed, code = counts(moved)
    return (
        failed,
        f"on {host}, {good - before[1]} writes worked and {failed} failed (ASC {code:#x})",
    )


run(case)
