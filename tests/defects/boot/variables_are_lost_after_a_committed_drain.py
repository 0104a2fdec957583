"""A domain with UEFI variables and a TPM, both in libvirt's default places, is drained. The drain ends
and says that the source is safe. Then the destination loses power, and returns. The domain must boot
with its variables and its TPM. With `control`, the destination's disk is synced before that."""

# Breaks: A7 B3 B4

import shutil
import struct
import sys
from pathlib import Path

import small
from domains import TPM, Fleet, xml
from harness import wait_for
from small import A, B, B2, drain, on, var_lib, with_breakpoints
from test_domain_definitions import UEFI

ENTRY = "GangwayBootEntry".encode("utf-16-le")
VARIABLES = "/var/lib/libvirt/qemu/nvram/uefi_VARS.fd"


def with_a_variable():
    """OVMF's template, with one valid variable in its store."""
    store = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    name, data = ENTRY + b"\0\0", b"the guest's own"
    header = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(name), len(data), b"g" * 16)
    store[0x64 : 0x64 + len(header + name + data)] = header + name + data
    return store


def put_state_on_own_disk(lab, host):
    """The lab's /var/lib keeps unsynced writes through a loss of power. The host's own ext4 does not."""
    disk = lab.layout.host(host).data_dir
    for folder in ("qemu/nvram", "swtpm"):
        link, real = var_lib(lab, host) / "libvirt" / folder, disk / Path(folder).name
        on(lab, host, "mkdir", real)
        shutil.rmtree(link, ignore_errors=True)
        link.symlink_to(real)
    on(
        lab,
        host,
        "chmod",
        "o+x",
        disk,
        *[up for up in disk.parents if lab.folder in (up, *up.parents)],
    )
    on(lab, host, "sync", "-f", disk)


def state(lab, host, domain):
    """Whether it has the variable, and a part of the TPM's certificate."""

    def read(path):
        on(lab, host, "sh", "-c", f"cat {path} > {lab.folder}/copy || :")
        return (lab.folder / "copy").read_bytes()

    tpm = read(f"/var/lib/libvirt/swtpm/{domain}/tpm2/tpm2-00.permall")
    return ENTRY in read(VARIABLES), tpm[tpm.find(b"swtpm-localca") :][:300]


def case(lab, fleet):
    for host in (B, B2):
        put_state_on_own_disk(lab, host)
    own = var_lib(lab, A) / VARIABLES.removeprefix("/var/lib/")
    own.parent.mkdir(parents=True, exist_ok=True)
    own.write_bytes(with_a_variable())
    with_breakpoints(lab, "uefi")
    definition = xml("uefi", devices="" if "no-tpm" in sys.argv else TPM)
    domain = fleet.connection(A).defineXML(
        definition.replace("</os>", UEFI).replace(">32<", ">128<")
    )
    domain.create()
    uuid = domain.UUIDString()
    fleet.wait_until_listed({"uefi": A})
    wait_for(lambda: "BootOrder".encode("utf-16-le") in own.read_bytes(), 200)  # it has booted
    # It then writes no more variables, as a guest's running system.
    wait_for(lambda: "EFI Internal Shell".encode("utf-16-le") in own.read_bytes(), 200)
    before = state(lab, A, uuid)
    status, said = drain(lab, "r01")
    assert status == 0, said
    host = fleet.running()["uefi"]
    assert before[0] and state(lab, host, uuid) == before
    if "control" in sys.argv:
        on(lab, host, "sync", "-f", lab.layout.host(host).data_dir)
    fleet.cut_power(host)
    lab.command("undo")
    boots = lambda: sum(line["event"] == "start" for line in lab.log("uefi"))
    small.soon(lambda: boots() > 1 or "could not" in lab.vms()["uefi"].get("last_error", ""), 120)
    after = state(lab, host, uuid)
    print(lab.vms()["uefi"]["state"], lab.vms()["uefi"].get("last_error"))
    return after != before, (
        f"boots: {boots()}; it has its variables: {after[0]}; the same TPM: {after[1] == before[1]}"
    )


small.Fleet = lambda lab, hosts: Fleet(lab, hosts, tpms=True)
small.run(case)
