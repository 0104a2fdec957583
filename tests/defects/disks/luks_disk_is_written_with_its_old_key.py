"""A transient domain's LUKS disk is rebuilt, as to compact it or to change its master key: `virsh
blockcopy --pivot` to a spare image, and then back to a new image at the old path. That happens
while the first round of its move runs. No fault is struck. The guest keeps writing numbered blocks.
After the drain it must read what it wrote, and the image must hold every confirmed block.

With `control`, the disk is rebuilt just before the drain."""


import struct

import libvirt
from rounds_lab import CONTROL as IS_CONTROL
from rounds_lab import in_first_round

import domains
from disk_jobs import WRITER, counts, pivot, sh
from harness import wait_for
from small import A, end_of, hosts_running, image, run
from tiny import moves
from virt import move_files

SECRET, BLOCKS = "5b0f2b6e-7d0c-4c53-8d3e-0d6a3c1f9a11", 4096
CODE = WRITER.replace(bytes.fromhex("81e1ff7f"), b"\x81\xe1" + struct.pack("<H", BLOCKS - 1))
BYTES = (BLOCKS + 1) * 4096
KEY = "--object", "secret,id=key,data=passphrase"
OPTIONS = "-o", "key-secret=key,iter-time=10,hash-alg=sha512"


def disk(path, more=""):
    """Without an engine, libvirt 11.3 opens the target of a copy as a plain file."""
    return f"""<disk type='file'><driver name='qemu' type='raw'/><source file='{path}'>
        <encryption format='luks' engine='qemu'>
        <secret type='passphrase' uuid='{SECRET}'/></encryption>
        </source>{more}</disk>"""


def qemu_img(*arguments):
    """It fails now and then to time its key derivation."""
    for left in reversed(range(20)):
        try:
            return sh("qemu-img", arguments[0], *KEY, *arguments[1:])
        except Exception:
            if not left:
                raise


def rebuild(domain, path):
    for target in path.with_suffix(".spare"), path:
        qemu_img("create", "-f", "luks", *OPTIONS, target, BYTES)
        flags = (
            libvirt.VIR_DOMAIN_BLOCK_COPY_REUSE_EXT | libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB
        )
        domain.blockCopy("vda", disk(target), None, flags)
        pivot(domain)
    go_on(domain)
    assert counts(domain)[1:] == (0, 0)


def go_on(domain):
    before = counts(domain)[0]
    wait_for(lambda: counts(domain)[0] > before + 60)


def case(lab, fleet):
    for host in fleet.uris:
        xml = f"<secret ephemeral='no' private='no'><uuid>{SECRET}</uuid></secret>"
        fleet.connection(host).secretDefineXML(xml).setValue(b"passphrase")
    plain = image(lab.layout.guests / "plain.img", CODE.ljust(510, b"\0") + b"\x55\xaa", BYTES)
    path = lab.layout.guests / "db.luks"
    qemu_img("convert", "-O", "luks", *OPTIONS, plain, path)
    device = disk(path, "<target dev='vda' bus='virtio'/>")
    domain = fleet.connection(A).createXML(domains.xml("db", devices=device))
    fleet.wait_until_listed({"db": A})
    wait_for(lambda: domain.memoryPeek(0x7C00, 8, libvirt.VIR_MEMORY_PHYSICAL) == CODE[:8])
    go_on(domain)
    rebuild(domain, path)  # as it has been before
    if IS_CONTROL:
        rebuild(domain, path)
    with in_first_round(lab, fleet, "r01") as drain:
        if not IS_CONTROL:
            rebuild(domain, path)
    print(
        "the drain:", end_of(lab, drain), [move["reason"] or move["outcome"] for move in moves(lab)]
    )
    wait_for(lambda: not move_files(lab))
    (host,) = hosts_running(fleet, "db")
    moved = fleet.domain(host, "db")
    go_on(moved)
    moved.suspend()
    last, wrong, _ = counts(moved)
    moved.destroy()

    qemu_img("convert", "--image-opts", f"driver=luks,key-secret=key,file.filename={path}", plain)
    content = plain.read_bytes()
    held = lambda n: struct.unpack_from("<I", content, (1 + n % BLOCKS) * 4096)[0]
    lost = [n for n in range(max(1, last - BLOCKS + 2), last + 1) if held(n) != n]
    return wrong or lost, (
        f"on {host} the guest had {wrong} wrong reads, and the image lacks {len(lost)} "
        f"of its {last} confirmed writes"
    )


run(case, hosts=(1, 1))
