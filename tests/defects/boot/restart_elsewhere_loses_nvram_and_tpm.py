"""A UEFI domain with an emulated TPM, as virt-install makes for Windows. Its host loses power.
Gangway boots it on another host with blank firmware variables and a new TPM, and says nothing
of that. (The TPM needs swtpm-tools.)
"""

# Open: expected to fail until this defect is fixed.

import shutil
from pathlib import Path

import libvirt
from domains import xml
from harness import wait_for
from small import A, image, run, soon, var_lib

MARK = b"boot entries and keys of this guest"
HAS_TPM = bool(shutil.which("swtpm_setup"))
TPM = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>" * HAS_TPM
EFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS.fd'/></os>"""


def case(lab, fleet):
    if HAS_TPM:  # the lab's hosts have a /var/lib of their own
        for host in fleet.uris:
            with open(lab.layout.host(host).libvirt / "etc/qemu.conf", "a") as file:
                file.write('swtpm_user = "root"\nswtpm_group = "root"\n')
            (var_lib(lab, host) / "swtpm-localca").mkdir()
            lab.command("strike", "kill-libvirtd", host)
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: all(fleet.copies("none").get(host) is None for host in fleet.uris))
    nvram = lambda host: var_lib(lab, host) / "libvirt/qemu/nvram/win_VARS.fd"
    variables = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    variables[0xC000 : 0xC000 + len(MARK)] = MARK
    image(nvram(A), bytes(variables), 0)
    domain = fleet.connection(A).defineXML(
        xml("win", devices=TPM).replace("</os>", EFI).replace(">32<", ">128<")
    )
    domain.createWithFlags(
        libvirt.VIR_DOMAIN_START_PAUSED
    )  # so that the firmware does not tidy the mark away
    uuid = domain.UUIDString()
    fleet.wait_until_listed({"win": A})

    def state(host):
        found = {
            "variables": "its own"
            if nvram(host).exists() and MARK in nvram(host).read_bytes()
            else "blank"
        }
        if HAS_TPM:  # the state begins with the TPM's seeds, from which all of its keys come
            file = var_lib(lab, host) / f"libvirt/swtpm/{uuid}/tpm2/tpm2-00.permall"
            found["tpm"] = (
                "its own"
                if file.exists()
                and sum(piece in file.read_bytes() for piece in secrets) > len(secrets) * 0.9
                else "another"
            )
        return found

    if HAS_TPM:
        whole = (var_lib(lab, A) / f"libvirt/swtpm/{uuid}/tpm2/tpm2-00.permall").read_bytes()
        secrets = [
            piece for at in range(0, len(whole), 32) if len(set(piece := whole[at : at + 32])) > 26
        ]
    print("at first, on", A, state(A))
    fleet.cut_power(A)
    host = soon(lambda: (host := fleet.running().get("win")) != A and host, 60)
    if not host:
        return False, "the domain waits for the host that has its variables"
    print("restarted on", host, state(host))
    print("events:", lab.gangway("events").stdout.strip().splitlines()[-1])
    if set(state(host).values()) == {"its own"}:
        return False, "the variables and the TPM followed the domain"
    lab.command("undo", "power-loss")
    wait_for(lambda: A not in fleet.copies("win"))
    print("left on", A, state(A))
    return (
        True,
        "the domain was restarted without its firmware variables" + " and its TPM" * HAS_TPM,
    )


run(case, hosts=(1, 2))
