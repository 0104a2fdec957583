"""A hostile source offers a domain that has a file of its victim as a read-only disk, which is allowed.
In the saved definition the same target is a writable disk elsewhere. The victim must not let the domain
write that file. With `control`, the saved definition is not forged."""

import os
import sys

from disk_jobs import WRITER, disk_xml
from small import A, B, B2, INACTIVE, drain, image, run, soon, var_lib
from test_domain_unsettled import start_when_settled

KERNEL = "/var/lib/libvirt/boot/vmlinuz"  # any domain may read it, and none may write it
CONTENT = b"the kernel of the victim's other domains"


def case(lab, fleet):
    fleet.configure([B2], "guests", libvirt_uri="")
    for host in A, B:
        kernel = image(var_lib(lab, host) / KERNEL.removeprefix("/var/lib/"), CONTENT, 8 << 20)
        with open(kernel) as file:
            os.fsync(file.fileno())
    before = kernel.read_bytes()
    code = WRITER.replace(b"\xb2\x80", b"\xb2\x81")  # it writes to its second disk
    boot = image(lab.layout.guests / "boot", code.ljust(510, b"\0") + b"\x55\xaa")
    decoy = image(lab.layout.guests / "decoy")
    disks = disk_xml(boot, more="<boot order='1'/>")
    disks += disk_xml(KERNEL, more="<readonly/><boot order='2'/>", target="vdb")
    domain = fleet.start(A, "evil", devices=disks)
    fleet.wait_until_listed({"evil": A})
    if "control" not in sys.argv:
        forged = domain.XMLDesc(INACTIVE).replace(KERNEL, str(decoy)).replace("<readonly/>", "")
        domain.connect().defineXML(forged)
    status, said = drain(lab, "r01")
    assert status == 0, said
    defined = fleet.domain(B, "evil").XMLDesc(INACTIVE)
    print(defined[defined.index("<disk") : defined.rindex("</disk>")])
    fleet.domain(B, "evil").destroy()
    start_when_settled(fleet.domain(B, "evil"))
    is_written = soon(lambda: kernel.read_bytes() != before, 15)
    return is_written, f"the domain has written the victim's {KERNEL}: {bool(is_written)}"


run(case)
