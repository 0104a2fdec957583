"""A domain's disk is copied to new storage with `virsh blockcopy --pivot`. The old file server, which no
domain uses any more, is then switched off, so its mount hangs. The domain must still be drained.
With `control`, the daemon is restarted before the server
hangs, and so does not remember the old file."""

import subprocess
import sys

import libvirt
from disk_jobs import disk_xml, pivot, top_of
from harness import wait_for
from small import A, drain, image, logged, reconfigure, run
from test_domain_disks import HANG, daemon_of


def case(lab, fleet):
    old = image(lab.layout.guests / "old-server/db.img")
    new = image(lab.layout.guests / "new-server/db.img")
    domain = fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    definition = domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    flags = libvirt.VIR_DOMAIN_BLOCK_COPY_REUSE_EXT | libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB
    domain.blockCopy("vda", f"<disk><source file='{new}'/><driver type='raw'/></disk>", None, flags)
    pivot(domain)
    wait_for(lambda: top_of(domain) == str(new))
    fleet.connection(A).defineXML(definition.replace(str(old), str(new)))
    if "control" in sys.argv:
        reconfigure(lab, [A], lambda config: None)
    lab.gangway("vm", "label", "db", "--group", "new")  # it goes with the rest of the description
    wait_for(lambda: lab.vms()["db"]["group"] == "new")
    assert "old-server" not in domain.XMLDesc() + domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    command = ["nsenter", "--mount", "--target", str(daemon_of(lab, A))]
    command += [sys.executable, "-c", HANG, str(old.parent)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout.readline()
        try:
            status, said = drain(lab, "r01")
        except subprocess.TimeoutExpired:
            status, said = None, "it has not ended in 170 s"
        logged(fleet, A, "describing")
        print(lab.vms()["db"])
    return status != 0, f"the drain's status is {status}: {said}"


run(case)
