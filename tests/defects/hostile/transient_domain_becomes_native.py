"""A hostile host's transient domain is drained to a victim. The hostile host then changes the domain's image
on shared storage, so that it names a file of the victim as its data file. The victim reboots. Its restart
must check the files to which the image leads QEMU. Before that, its daemon has restarted with an emptied run_dir.
With `control`, run_dir stays."""

import os
import sys

from disk_jobs import disk_xml, sh
from domains import xml
from harness import wait_for
from small import A, B, B2, drain, image, run, soon, var_lib
from disk_jobs import WRITER
from test_held_copies import empty_run_dir

PRECIOUS = "/var/lib/libvirt/images/neighbour.img"


def case(lab, fleet):
    fleet.configure([B2], "guests", libvirt_uri="")
    precious = image(var_lib(lab, B) / PRECIOUS.removeprefix("/var/lib/"), b"precious", 8 << 20)
    with open(precious) as file:
        os.fsync(file.fileno())
    before = precious.read_bytes()
    shared = lab.layout.guests
    code = WRITER.replace(b"\xb2\x80", b"\xb2\x81")  # it writes to its second disk
    boot = image(shared / "boot", code.ljust(510, b"\0") + b"\x55\xaa")
    sh("qemu-img", "create", "-f", "qcow2", shared / "data", "8M")
    disks = disk_xml(boot, more="<boot order='1'/>")
    disks += disk_xml(shared / "data", "qcow2", more="<boot order='2'/>", target="vdb")
    fleet.connection(A).createXML(xml("evil", devices=disks))
    fleet.wait_until_listed({"evil": A})
    status, said = drain(lab, "r01")
    assert status == 0, said
    lab.command("strike", "kill", B)
    if "control" not in sys.argv:
        empty_run_dir(lab, B)
    lab.command("undo", "kill")
    if "control" not in sys.argv:
        wait_for(lambda: "took up the domain" in fleet.log(B))
    fleet.wait_until_listed({"evil": B})
    lab.gangway("vm", "label", "evil", "--group", "new")  # the victim has then described it
    wait_for(lambda: lab.vms()["evil"]["group"] == "new")
    options = f"data_file={shared / 'scrap'},data_file_raw=on"
    sh("qemu-img", "create", "-f", "qcow2", "-o", options, shared / "new", "8M")
    sh("qemu-img", "amend", "-o", f"data_file={PRECIOUS}", shared / "new")
    os.rename(shared / "new", shared / "data")
    fleet.cut_power(B)
    lab.command("undo")
    trouble = lambda: lab.vms()["evil"]["last_error"]
    runs = lambda: (copy := fleet.copies("evil").get(B)) and copy.state == "running"
    wait_for(lambda: runs() or "could not start" in trouble(), 120)
    is_written = soon(lambda: precious.read_bytes() != before, 15)
    return is_written, f"it has written the victim's {PRECIOUS}: {bool(is_written)}; {trouble()}"


run(case)
