"""A Linux guest with a tpm-crb derives the same key again and again, and is drained up to six times.
No fault is struck. Each answer of its TPM must be the same.

With `control`, the guest leaves its TPM alone while a drain runs.
Other arguments: `libvirt11`; `full`, for --verify full; `virsh`, for libvirt's own migration.
It needs the kernel of `make kvm-host`."""

# Breaks: A1 A2

import re
import sys

from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from libvirt import VIR_MIGRATE_UNSAFE
from small import A, B, MIGRATE, drain, image, run
from tiny import console, domain_xml, moves

# TPM2_CreatePrimary, of an RSA storage key in the owner's hierarchy.
COMMAND = bytes.fromhex(
    "800200000043000001314000000100000009400000090000000000000400000000"
    "001a0001000b00030072000000060080004300100800000000000000000000000000"
)
# The first word of its disk tells the guest whether to use its TPM.
GUEST = r"""printf '%s' > /tmp/command
while :; do
  read order < /dev/vda
  if [ "$order" != work ]; then echo "resting."; sleep 0.2; continue; fi
  exec 3<>/dev/tpmrm0
  dd if=/tmp/command bs=4096 >&3 2>/dev/null; dd bs=4096 count=1 of=/tmp/answer <&3 2>/dev/null
  exec 3>&-
  echo "answer $(xxd -p -l 48 -c 48 /tmp/answer)."
done
""" % "".join(
    f"\\{byte:03o}" for byte in COMMAND
)


def case(lab, fleet):
    said = lambda: console(lab, "tpm")
    answers = lambda: re.findall(r"answer (\w*) *\.", said())
    orders = image(lab.layout.guests / "orders.img", b"work\n")

    def tell(order):
        with open(orders, "r+b") as file:
            file.write(order.encode())
        word = "answer" if order == "work" else "resting"
        before = said().count(word)
        wait_for(lambda: said().count(word) > before + 2)

    devices = (
        disk_xml(orders) + "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"
    )
    xml = domain_xml(lab, "tpm", GUEST, devices=devices, machine="q35", modules=["virtio_blk"])
    fleet.connection(A).defineXML(xml).create()
    tell("work")
    (right,) = set(answers())
    assert right[12:20] == "00000000"
    for number, (here, there) in enumerate([(A, B), (B, A)] * 3, 1):
        fleet.wait_until_listed({"tpm": here})
        if IS_CONTROL:
            tell("rest")
        if "virsh" in sys.argv:
            fleet.domain(here, "tpm").migrateToURI3(
                fleet.uris[there], {}, MIGRATE | VIR_MIGRATE_UNSAFE
            )
        else:
            lab.gangway("uncordon", there[:3])
            status, _ = drain(lab, here[:3], *(["--verify", "full"] * ("full" in sys.argv)))
            print(
                f"the drain exits with {status}:",
                [(m["outcome"], m["source_check"]) for m in moves(lab)],
            )
        tell("work")
        if wrong := [answer for answer in answers() if answer != right]:
            what = "its own command" if COMMAND.hex().startswith(wrong[0]) else wrong[0]
            return True, f"after move {number} the guest read {what} as its TPM's answer"
        if not fleet.copy(there, "tpm"):
            break
    return False, f"all {len(answers())} answers were right"


run(case, hosts=(1, 1), tpms=True)
