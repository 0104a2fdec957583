"""An administrator starts a domain with relabel='no' on a file of QEMU's user, and its definition has the same
file without that. A move takes the label for one of 0.2.0's, and drops it.
"""

# Open: this domain looks just like one that 0.2.0 has moved.
# Breaks: H3

import os

from domains import disk, xml
from gangway_lab.libvirt_host import QEMU_USER_ID
from owners_lab import run
from small import A, B, drain, image

LABEL = "<seclabel model='dac' relabel='no'/>"


def case(lab, fleet):
    file = image(lab.layout.guests / "nfs/web.raw")
    os.chown(file, QEMU_USER_ID, QEMU_USER_ID)
    labelled = disk(file).replace(f"{file}'/>", f"{file}'>{LABEL}</source>")
    uuid = fleet.connection(A).defineXML(xml("web", devices=disk(file))).UUIDString()
    fleet.connection(A).createXML(xml("web", f"<uuid>{uuid}</uuid>", labelled))
    fleet.wait_until_listed({"web": A})
    assert drain(lab, "r01")[0] == 0
    has_label = LABEL in fleet.domain(B, "web").XMLDesc()
    return not has_label, f"web has the label after its move: {has_label}"


run(case, allow=["source/seclabel"])
