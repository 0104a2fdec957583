"""`vm settle --disk` puts a LUKS disk's <encryption> on its overlay, and the domain cannot start.

The destination's daemon dies as the domain resumes. The domain gets a snapshot there, and that host
then loses power. The control's disk is not encrypted.
"""


import libvirt
import subprocess

from ownership_lab import Bug, CONTROL, SOURCE, drain_held, last_error, run, watch
from domains import Fleet, disk
from harness import wait_for

SECRET = "0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f"
LUKS = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption></disk>"


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    image = lab.layout.guests / "db.img"
    luks = [
        "-f",
        "luks",
        "--object",
        "secret,id=s,data=word",
        "-o",
        "key-secret=s,iter-time=10,hash-alg=sha512",
    ]
    create = ["qemu-img", "create", "-q", *([] if CONTROL else luks), image, "1M"]
    wait_for(lambda: subprocess.run(create).returncode == 0, 60)
    for host in fleet.uris:
        fleet.connection(host).secretDefineXML(f"<secret><uuid>{SECRET}</uuid></secret>").setValue(
            b"word"
        )
    device = disk(image) if CONTROL else disk(image).replace("</disk>", LUKS)
    uuid = fleet.start(SOURCE, "db", devices=device).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "resumed") as (drain, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.domain(destination, "db").snapshotCreateXML(
        "<domainsnapshot><name>nightly</name></domainsnapshot>",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY,
    )
    libvirts_own = fleet.domain(destination, "db").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    fleet.cut_power(destination)
    wait_for(lambda: "may be out of date" in (last_error(lab, uuid) or ""))
    lab.gangway(
        "vm", "settle", "db", "--on", SOURCE, "--disk", f"vda={image.with_suffix('.nightly')}"
    )
    try:
        fleet.domain(SOURCE, "db").create()
    except libvirt.libvirtError as error:
        fleet.connection(SOURCE).defineXML(libvirts_own).create()  # so the disk itself is sound
        raise Bug(
            f"`vm settle` exited with 0, and db does not start: ...{str(error)[-90:].strip()}"
        )
    return "db starts at its source, on its overlay"


run(case)
