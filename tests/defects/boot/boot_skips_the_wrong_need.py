"""A domain has a large record, a CD that is not in its definition, and a read-only disk on its host's own storage. The
other hosts have a file of the same size and other content at that path. Its host loses power, and it must not be booted
from that other file.
With `control` there is no CD, and with `few` the record is small."""

# Breaks: H5, H4

import sys

from disk_jobs import LIVE
from domains import disk
from harness import wait_for
from small import A, image, run, soon
from test_domain_disks import IMAGES, local
from test_restart_gate import hosts_running, note_on

DISKS, SUFFIX = 2 if "few" in sys.argv else 20, "x" * 80
CD = """<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{}
    <target dev='hdc' bus='ide'/><readonly/></disk>"""
READ_ONLY = f"""<disk type='file' device='disk'><driver name='qemu' type='raw'/><source file='{IMAGES}/data.img'/>
    <target dev='vdz' bus='virtio'/><readonly/></disk>"""


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    disks = [disk(image(lab.layout.guests / f"db-{i:02}-{SUFFIX}.img")) for i in range(DISKS)]
    devices = "".join(each.replace("vda", f"vd{chr(97 + i)}") for i, each in enumerate(disks))
    devices += READ_ONLY
    for host in fleet.uris:
        image(local(lab, host) / "data.img", b"May" if host == A else b"June")
    domain = fleet.start(A, "db", devices=devices + CD.format(""))
    fleet.wait_until_listed({"db": A})
    if "control" not in sys.argv:
        seed = image(lab.layout.guests / "seed.iso")
        domain.updateDeviceFlags(CD.format(f"<source file='{seed}'/>"), LIVE)
    # Once the store has this label, it has the above too.
    lab.gangway("vm", "label", "db", "--group", "seen")
    wait_for(lambda: lab.vms()["db"]["group"] == "seen")
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "could run it;" in note_on(lab, "db"), 90)
    hosts = soon(lambda: hosts_running(fleet, "db"), 5)
    return hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)
