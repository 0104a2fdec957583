"""A host loses power. Its domain had a CD that is not in its definition, and whose file has been
deleted: `virt-install --cloud-init` leaves every new domain so. Any host could boot the definition,
so the domain must be restarted. With `control`, the CD has been ejected before."""

# Breaks: H4, C4

import sys

import libvirt
from common import attempt
from disk_jobs import LIVE, disk_xml, publish_label, works, writer_image
from harness import wait_for
from small import INACTIVE, A, image, run, soon
from test_restart_gate import hosts_running, note_on

CD = """<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{}
    <target dev='hdc' bus='ide'/><readonly/></disk>"""


def case(lab, fleet):
    disk = writer_image(lab.layout.guests / "images/db.qcow2", "qcow2")
    domain = fleet.start(A, "db", devices=disk_xml(disk, "qcow2") + CD.format(""))
    fleet.wait_until_listed({"db": A})
    seed = image(disk.with_name("seed.iso"))
    domain.updateDeviceFlags(CD.format(f"<source file='{seed}'/>"), LIVE)
    seed.unlink()
    if "control" in sys.argv:
        domain.updateDeviceFlags(CD.format(""), LIVE | libvirt.VIR_DOMAIN_DEVICE_MODIFY_FORCE)
    assert works(domain) and "seed.iso" not in domain.XMLDesc(INACTIVE)
    # Once the store has this label, it has the above too.
    publish_label(lab, "db", "seen")
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "could run it;" in note_on(lab, "db"), 90)
    if not soon(lambda: hosts_running(fleet, "db"), 10):
        attempt(lab, "vm", "reboot", "db", timeout=10)
    hosts = soon(lambda: hosts_running(fleet, "db"), 10)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)
