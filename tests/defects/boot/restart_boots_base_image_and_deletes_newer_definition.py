"""A backup tool puts an overlay on a domain's disk (`virsh snapshot-create-as --disk-only
--no-metadata`). A second later the host loses power. Gangway boots the domain elsewhere on the
BASE image, for writing. When the host returns, Gangway deletes its newer definition.
"""

# Open: expected to fail until this defect is fixed.

import time
from pathlib import Path

import libvirt
from domains import disk
from small import A, INACTIVE, definitions, image, logged, run, soon

SNAPSHOT = "<domainsnapshot><disks><disk name='vda' snapshot='external'><source file='{}'/></disk></disks></domainsnapshot>"
FLAGS = (
    libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
)


def top_disk(domain, flags=0):
    import xml.etree.ElementTree as tree

    return Path(tree.fromstring(domain.XMLDesc(flags)).find("devices/disk/source").get("file")).name


def case(lab, fleet):
    base, overlay = image(lab.layout.guests / "base.img"), lab.layout.guests / "overlay.qcow2"
    domain = fleet.start(A, "db", devices=disk(base), autostart=True)
    fleet.wait_until_listed({"db": A})
    time.sleep(1)  # and no fault at all: the next reading of its XML is 4 s away
    domain.snapshotCreateXML(SNAPSHOT.format(overlay), FLAGS)
    print(
        "before the loss of power it writes to",
        top_disk(domain),
        "and is defined with",
        top_disk(domain, INACTIVE),
    )
    time.sleep(1)
    fleet.cut_power(A)
    elsewhere = soon(lambda: (host := fleet.running().get("db")) != A and host, 30)
    if elsewhere:
        print("restarted on", elsewhere, "writing to", top_disk(fleet.domain(elsewhere, "db")))
    lab.command("undo", "power-loss")
    soon(lambda: A not in fleet.copies("db"), 15)
    defined = {
        host: top_disk(fleet.domain(host, "db"), INACTIVE) for host in definitions(fleet, "db")
    }
    print("definitions after the host has returned:", defined)
    logged(fleet, A, "undefining")
    wrong = []
    if elsewhere and top_disk(fleet.domain(elsewhere, "db")) == base.name:
        wrong.append("it runs on the base image, without the overlay's writes")
    if overlay.name not in defined.values():
        wrong.append("the only definition that names the overlay was deleted")
    return wrong, "; ".join(wrong) or "the overlay is still the domain's disk"


run(case, hosts=(2, 2))
