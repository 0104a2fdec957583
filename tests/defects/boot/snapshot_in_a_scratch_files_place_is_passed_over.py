"""A pull backup runs, and the host lists its scratch file. The daemon stalls. The backup ends, a snapshot's overlay is
made under the same name, and the guest writes to it. The host loses power. The base image must NOT be booted.
The file is made with `qemu-img create` and --reuse-external. With `plain`, libvirt makes and deletes it, and the file
system must give out the inode again. With `control`, the overlay has another name."""

# Breaks: B4

import sys

import libvirt
from disk_jobs import DISK_BYTES, counts, disk_xml, overlay_on, sh, top_of, works, writer_image
from harness import wait_for
from small import A, run, soon

OWN = "plain" not in sys.argv


def case(lab, fleet):
    shared = lab.layout.guests
    base = writer_image(shared / "db.qcow2", "qcow2")
    file = shared / "db.tmp"
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})

    def create(path):
        if OWN:
            sh("qemu-img", "create", "-f", "qcow2", "-uF", "qcow2", "-b", base, path, DISK_BYTES)

    create(file)
    domain.backupBegin(
        f"""<domainbackup mode='pull'><server transport='unix' socket='/run/nbd'/>
        <disks><disk name='vda' type='file'><scratch file='{file}'/></disk></disks></domainbackup>""",
        None,
        libvirt.VIR_DOMAIN_BACKUP_BEGIN_REUSE_EXTERNAL * OWN,
    )
    lab.gangway("vm", "label", "db", "--group", "published")
    wait_for(lambda: lab.vms()["db"]["group"] == "published")
    inode = file.stat().st_ino
    lab.command("strike", "pause", A)
    domain.abortJob()
    wait_for(lambda: domain.jobInfo()[0] == libvirt.VIR_DOMAIN_JOB_NONE)
    assert works(domain)
    if "control" in sys.argv:
        file = shared / "db.other"
    create(file)
    overlay_on(domain, file, libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_REUSE_EXT * OWN)
    assert "control" in sys.argv or file.stat().st_ino == inode, "the inode was not used again"
    first = counts(domain)[0]
    assert works(domain)
    written = counts(domain)[0] - first
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    host = lambda: fleet.running().get("db", A)
    assert soon(lambda: host() != A or "has an overlay" in trouble(), 60)
    if host() == A:
        return False, trouble()
    top = top_of(fleet.domain(host(), "db"))
    return top == str(base), f"{host()} runs it on {top}, without {written} confirmed writes"


run(case)
