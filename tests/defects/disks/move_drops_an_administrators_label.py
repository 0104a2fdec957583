"""An administrator puts a user's ISO into a running domain's empty drive, with `virsh update-device
--live`, and with relabel='no' so that it stays that user's. No fault is struck. The move takes the label
for one of an earlier release, since the definition has that drive without it, although 0.2.0
never labelled a read-only disk. The destination gives the file to QEMU's user, for good.

With `control`, libvirt's own migration moves the domain. Another argument: `libvirt11`."""

import os
import time

from libvirt import VIR_DOMAIN_AFFECT_LIVE
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import publish_label
from owners_lab import run
from small import A, B, MIGRATE, drain, hosts_running, image, reconfigure

USER = 1234
LABEL = "<seclabel model='dac' relabel='no'/>"
DRIVE = """<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{}
    <target dev='hda' bus='ide'/><readonly/></disk>"""


def case(lab, fleet):
    reconfigure(lab, [A, B], lambda config: config["guests"]["allow"].append("source/seclabel"))
    iso = image(lab.layout.guests / "nfs/tools.iso")
    os.chown(iso, USER, USER)
    domain = fleet.start(A, "web", devices=DRIVE.format(""))
    filled = DRIVE.format(f"<source file='{iso}'>{LABEL}</source>")
    time.sleep(3)  # the firmware would close the tray as it boots
    domain.updateDeviceFlags(filled, VIR_DOMAIN_AFFECT_LIVE)
    assert iso.stat().st_uid == USER
    fleet.wait_until_listed({"web": A})
    publish_label(lab, "web", "shop")

    if IS_CONTROL:
        domain.migrateToURI3(fleet.uris[B], {}, MIGRATE)
    else:
        print("the drain:", drain(lab, "r01"))
    assert hosts_running(fleet, "web") == [B]
    has_label = LABEL in fleet.domain(B, "web").XMLDesc()
    fleet.domain(B, "web").destroy()
    owner = iso.stat().st_uid
    verdict = f"it arrived with its label: {has_label}. The ISO of user {USER} belongs to {owner}"
    return not has_label or owner != USER, verdict


run(case)
