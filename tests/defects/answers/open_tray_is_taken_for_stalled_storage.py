"""A domain has a CD on the network, and its guest has opened the tray, as installers and `eject` do.
The storage answers every request at once. A drain must move the domain, or at least not blame the
storage.

With `control`, the tray stays closed. Another argument: `libvirt11`."""


import contextlib

from rounds_lab import CONTROL as IS_CONTROL

import nbd
from common import attempt
from disk_jobs import disk_xml
from harness import wait_for
from small import A, image, run, start_drain
from tiny import moves

CD = nbd.network_disk("hdc", "ide").replace("'network'", "'network' device='cdrom'")
CODE = bytes.fromhex(
    "fa31c08ed8fc"  # cli; xor ax, ax; mov ds, ax; cld
    "ba7601b0a0ee42ee"  # choose the second channel's master, and give it the command PACKET
    "b270be1b7cb90600f36f"  # send the packet
    "f4ebfd"  # idle
    "1b0000000200000000000000"  # the packet: START STOP UNIT, to eject
)


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[*nbd.ALLOW, str(lab.layout.guests)])
    code = b"\xf4\xeb\xfd" if IS_CONTROL else CODE
    boot = image(lab.layout.guests / "boot.img", code.ljust(510, b"\0") + b"\x55\xaa")
    with contextlib.closing(nbd.Server(fleet)):
        domain = fleet.start(A, "web", devices=disk_xml(boot) + CD)
        wait_for(lambda: IS_CONTROL or "tray='open'" in domain.XMLDesc())
        fleet.wait_until_listed({"web": A})
        print("the dry run exits with", attempt(lab, "drain", "r01", "--dry-run")[0])
        drain = start_drain(lab, "r01")
        blames = lambda: fleet.log(A).count("aborted: the storage of hdc has not answered")
        wait_for(lambda: drain.poll() is not None or blames() >= 3, 150)
        reasons = [move["reason"] for move in moves(lab) if move["reason"]]
        return blames(), f"{blames()} attempts blamed the storage; {reasons[:1]}"


run(case, hosts=(1, 1))
