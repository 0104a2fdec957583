"""A domain's firmware variables and its TPM are on its host's own disk, and survive a move's crash."""

import struct
import subprocess
from pathlib import Path

import pytest
from domains import TPM, Fleet
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, start
from test_domain_definitions import UEFI
from test_domain_unsettled import start_when_settled
from virt import Copy, move_files

pytestmark = [needs_root, pytest.mark.long]

ENTRY = "GangwayBootEntry".encode("utf-16-le")


def with_a_variable():
    """OVMF's template, with one valid variable in its store."""
    store = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    name, data = ENTRY + b"\0\0", b"the guest's own"
    header = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(name), len(data), b"g" * 16)
    store[0x64 : 0x64 + len(header + name + data)] = header + name + data
    return store


def variables_on(lab, host):
    return lab.layout.host(host).libvirt / "lib/libvirt/qemu/nvram/uefi_VARS.fd"


def boot_with_firmware(fleet):
    """Returns once the firmware writes no more variables, and all is synced."""
    lab, own = fleet.lab, variables_on(fleet.lab, SOURCE)
    own.parent.mkdir(parents=True, exist_ok=True)
    own.write_bytes(with_a_variable())
    domain = start(lab, fleet, "uefi", devices=TPM)
    domain.destroy()
    definition = domain.XMLDesc().replace("</os>", UEFI).replace(">32768<", ">131072<")
    fleet.connection(SOURCE).defineXML(definition).create()
    wait_for(lambda: "EFI Internal Shell".encode("utf-16-le") in own.read_bytes(), 200)
    subprocess.run(["sync", "--file-system", own], check=True)


@pytest.mark.parametrize(
    "moment, options",
    [
        ("committed", ["--no-confirm"]),
        ("resumed", ["--no-confirm"]),
        ("resumed", []),
        ("drained", []),
    ],
    ids=str,
)
def test_a_domain_keeps_its_variables_and_its_tpm_though_its_destination_loses_power(
    lab, moment, options
):
    fleet = Fleet(lab, tpms=True, system_disk=True)
    boot_with_firmware(fleet)
    certificate = fleet.tpm_certificate(SOURCE, "uefi")
    if moment == "drained":
        fleet.drain("r01")
        (destination,) = fleet.copies("uefi")
        lab.command("strike", "power-loss", destination)
    else:
        with drain_held(lab, "uefi", moment) as (_, _, destination):
            lab.command("strike", "power-loss", destination, *options)
        if not options:
            wait_for(lambda: fleet.copy(SOURCE, "uefi").state == "shut off")
    lab.command("undo")
    fleet.wait_for_libvirtd(destination)
    wait_for(lambda: not move_files(lab))

    ((keeper, copy),) = fleet.copies("uefi").items()
    assert copy == Copy("shut off", True, False)
    assert keeper == (destination if moment == "drained" or options else SOURCE)
    start_when_settled(fleet.domain(keeper, "uefi"))
    assert ENTRY in variables_on(lab, keeper).read_bytes()
    assert fleet.tpm_certificate(keeper, "uefi") == certificate


def test_a_domain_whose_variables_were_deleted_is_refused_before_any_stop(lab):
    fleet = Fleet(lab, (1, 1))
    domain = start(lab, fleet, "uefi")
    domain.destroy()
    fleet.connection(SOURCE).defineXML(domain.XMLDesc().replace("</os>", UEFI)).create()
    wait_for(lambda: lab.vms().get("uefi", {}).get("state") == "running")
    variables_on(lab, SOURCE).unlink()
    for options in (["--dry-run"], []):
        assert "has been deleted" in fleet.drain("r01", *options, status=3)
    assert lab.log("uefi")[-1]["event"] == "start"
