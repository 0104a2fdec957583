"""A transient domain has the label that 0.2.0 gave to each domain that it moved, and keeps it through a move."""

# Open: without a definition, nothing tells that label from an administrator's.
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
    fleet.connection(A).createXML(xml("web", devices=labelled))
    fleet.wait_until_listed({"web": A})
    assert drain(lab, "r01")[0] == 0
    has_label = LABEL in fleet.domain(B, "web").XMLDesc()
    return has_label, f"web has the label after its move: {has_label}"


run(case, allow=["source/seclabel"])
