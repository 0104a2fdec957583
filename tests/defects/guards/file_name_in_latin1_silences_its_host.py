"""db gets a disk with `attach-disk --config`. That image's header names a base image in Latin-1. The name
goes into `LibvirtDomain.needs`, which must be UTF-8, so nobody can read that host's inventory. All its
domains are listed as unknown, new ones are not listed, no drain of it ends well, and the reason given is
"its libvirt does not answer". Control: the name is in UTF-8."""

import os
import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, disk, judge, libvirt, site, within
from small import image


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        name = os.fsdecode("M\u00fcller.img".encode("latin-1" if WITH_TRIGGER else "utf-8"))
        base, top = image(fleet.lab.layout.guests / name), fleet.lab.layout.guests / "top.qcow2"
        subprocess.run(["qemu-img", "create", "-qf", "qcow2", "-b", base, "-Fraw", top], check=True)
        fleet.domain("r01-h01", "db").attachDeviceFlags(
            disk(top).replace("'raw'", "'qcow2'"), libvirt.VIR_DOMAIN_AFFECT_CONFIG
        )
        fleet.restart(["r01-h01"])  # so that it has read db again
        fleet.start("r01-h01", "web")
        is_listed = within(15, lambda: "web" in fleet.running())
        fleet.run("drain", "r01", "--dry-run", *PAUSE)
        return not is_listed, f"Gangway lists {fleet.running()}, libvirt {fleet.active()}"


judge(case)
