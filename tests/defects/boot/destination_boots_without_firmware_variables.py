"""A UEFI domain's variables are on its host's own disk, as is libvirt's default. Its destination loses
power between the handover and the resume, and returns. Wherever the domain is then booted, it must
have its variables. With `control`, the power is lost after the drain has ended.
With `probe`, the site has a power probe; the result is the same."""

# Breaks: B4 H4

import sys
from pathlib import Path

from domains import xml
from harness import wait_for
from small import A, arriving_qemu, end_of, held_at, image, run, soon, start_drain, with_breakpoints
from disk_jobs import disk_xml
from test_domain_definitions import UEFI, variables_of
from common import attempt

ENTRY = "GangwayBootEntry".encode("utf-16-le")


def with_a_variable():
    """OVMF's template, with one valid variable in its store."""
    import struct

    store = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    name, data = ENTRY + b"\0\0", b"the guest's own"
    header = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(name), len(data), b"g" * 16)
    store[0x64 : 0x64 + len(header + name + data)] = header + name + data
    return store


def case(lab, fleet):
    own = variables_of(lab, A, "uefi")
    own.parent.mkdir(parents=True, exist_ok=True)
    own.write_bytes(with_a_variable())
    volume = image(lab.layout.guests / "volume")
    with_breakpoints(lab, "uefi")
    definition = (
        xml("uefi", devices=disk_xml(volume)).replace("</os>", UEFI).replace(">32<", ">128<")
    )
    fleet.connection(A).defineXML(definition).create()
    fleet.wait_until_listed({"uefi": A})
    wait_for(lambda: "BootOrder".encode("utf-16-le") in own.read_bytes(), 200)  # it has booted
    assert ENTRY in own.read_bytes()
    if "probe" not in sys.argv:
        lab.layout.power_probe.write_text("#!/bin/sh\nexit 1\n")
    if "control" in sys.argv:
        assert end_of(lab, start_drain(lab, "r01"))[0] == 0
        host = fleet.running()["uefi"]
        fleet.cut_power(host)
    else:
        with held_at(lab, "uefi", "committed") as arrive:
            start_drain(lab, "r01", "--detach")
            arrive()
            host = arriving_qemu(lab, "uefi")[1]
            fleet.cut_power(host)
    lab.command("undo")
    boots = lambda: [line["host"] for line in lab.log("uefi") if line["event"] == "start"]
    wait_for(lambda: len(boots()) > 1, 120)
    booted = boots()[1]
    has_it = ENTRY in variables_of(lab, booted, "uefi").read_bytes()
    soon(lambda: list(fleet.copies("uefi")) == [booted], 20)
    print(attempt(lab, "events")[1], fleet.copies("uefi"))
    return not has_it, f"it was booted on {booted}; it has its variables: {has_it}"


run(case)
