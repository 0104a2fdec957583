"""A Linux guest under OVMF saves UEFI variables before, during and after a drain, and is busy with
its memory meanwhile. No fault is struck. The domain is then stopped. Its file of variables must have
every one whose write had succeeded.

With `control`, the guest saves none while the drain runs.
Other arguments: `libvirt11`; `full`, for --verify full; `virsh`, for libvirt's own migration; `boot`,
to start the domain again and ask the guest (OVMF then needs 90 s to clear the damaged store).
It needs the kernel of `make kvm-host`."""

# Breaks: A1 B3 K4

import re
import struct
import sys

from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from libvirt import VIR_MIGRATE_UNSAFE
from small import A, B, MIGRATE, drain, hosts_running, image, run, var_lib
from tiny import console, domain_xml, moves
from virt import move_files

UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>"""
# The first word of its disk tells the guest whether to save variables.
GUEST = r"""
V=/sys/firmware/efi/efivars; G=12345678-1234-1234-1234-123456789abc
mount -t efivarfs x $V
echo "booted with:" $(ls $V | sed -n "s/^Note\(.*\)-$G/\1/p") "."
(while :; do dd if=/dev/zero of=/tmp/f bs=1M count=96 conv=notrunc 2>/dev/null; done) &
n=0
while [ $n -lt 2000 ]; do
  read order < /dev/vda
  if [ "$order" != save ]; then echo "resting."; sleep 0.2; continue; fi
  n=$((n+1))
  printf '\7\0\0\0%s' $n > $V/Note$n-$G && echo "saved $n."
done
"""


def notes_in(store):
    """It walks the variables as OVMF does, until it meets something that is none."""
    at = 0x64
    while store[at : at + 2] == b"\xaa\x55":
        name_bytes, data_bytes = struct.unpack_from("<II", store, at + 36)
        name = store[at + 60 :][: min(name_bytes, 40)].decode("utf-16-le", "replace")
        if store[at + 2] == 0x3F and (found := re.fullmatch(r"Note(\d+)\0", name)):
            yield int(found[1])
        at = (at + 60 + name_bytes + data_bytes + 3) & ~3


def case(lab, fleet):
    said = lambda: console(lab, "efi")
    saved = lambda: {int(n) for n in re.findall(r"saved (\d+)\.", said())}
    orders = image(lab.layout.guests / "orders.img", b"save\n")

    def tell(order):
        with open(orders, "r+b") as file:
            file.write(order.encode())
        word = "saved" if order == "save" else "resting"
        before = said().count(word)
        wait_for(lambda: said().count(word) > before + (20 if order == "save" else 1))

    xml = domain_xml(
        lab, "efi", GUEST, 384, "<vcpu>2</vcpu>", disk_xml(orders), "q35",
        ["efivarfs", "virtio_blk"], UEFI,
    )  # fmt: skip
    fleet.connection(A).defineXML(xml).create()
    tell("save")
    fleet.wait_until_listed({"efi": A})
    if IS_CONTROL:
        tell("rest")

    if "virsh" in sys.argv:
        fleet.domain(A, "efi").migrateToURI3(fleet.uris[B], {}, MIGRATE | VIR_MIGRATE_UNSAFE)
    else:
        print("the drain:", drain(lab, "r01", *(["--verify", "full"] * ("full" in sys.argv))))
        print("its moves:", [(move["outcome"], move["source_check"]) for move in moves(lab)])
        wait_for(lambda: not move_files(lab))
    by_the_end = len(saved())
    tell("save")
    tell("rest")

    (host,) = hosts_running(fleet, "efi")
    domain = fleet.domain(host, "efi")
    domain.destroy()
    if "boot" in sys.argv:
        domain.create()
        boots = lambda: re.findall(r"booted with:([\d ]*)\.", said())
        wait_for(lambda: len(boots()) == 2, 600)
        kept = map(int, boots()[1].split())
    else:
        kept = notes_in((var_lib(lab, host) / "libvirt/qemu/nvram/efi_VARS.fd").read_bytes())
    lost = sorted(saved() - set(kept))
    verdict = f"the guest saved {len(saved())} variables, and on {host} it lacks {len(lost)}"
    if lost:
        later = sum(n > by_the_end for n in lost)
        verdict += (
            f": {lost[0]} to {lost[-1]}. {later} of those were saved after the move had ended"
        )
    return lost, verdict


run(case, hosts=(1, 1))
