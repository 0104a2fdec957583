"""A disk is backed up with an overlay on a scratch file server; the overlay is committed and deleted. That
server, which no domain uses any more, is switched off, so its mount hangs. The next backup has its overlay
elsewhere. The domain must still be drained. With `control`, the daemon is restarted before the server hangs."""

import subprocess
import sys

import libvirt
from disk_jobs import disk_xml, sh
from harness import wait_for
from small import A, drain, logged, reconfigure, run
from test_domain_disks import HANG, daemon_of

DISKS = ["vda"]


def case(lab, fleet):
    shared = lab.layout.guests
    for disk in DISKS:
        sh("qemu-img", "create", "-f", "qcow2", shared / disk, "8M")
    disks = "".join(disk_xml(shared / disk, "qcow2", target=disk) for disk in DISKS)
    domain = fleet.start(A, "db", devices=disks)
    fleet.wait_until_listed({"db": A})

    def publish(group):
        lab.gangway("vm", "label", "db", "--group", group)
        wait_for(lambda: lab.vms()["db"]["group"] == group)

    def back_up(disk, name):
        others = "".join(f"<disk name='{o}' snapshot='no'/>" for o in DISKS if o != disk)
        domain.snapshotCreateXML(
            f"""<domainsnapshot><disks><disk name='{disk}'><source file='{shared / name}'/></disk>
            {others}</disks></domainsnapshot>""",
            libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
        )
        publish(f"{name[-6:]}-begun")
        domain.blockCommit(disk, None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        wait_for(lambda: "ready='yes'" in domain.XMLDesc())
        domain.blockJobAbort(disk, libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)

    old = shared / "old-server"
    old.mkdir()
    back_up("vda", "old-server/monday")
    publish("monday-done")
    (old / "monday").unlink()
    if "control" in sys.argv:
        reconfigure(lab, [A], lambda config: None)
    assert "old-server" not in domain.XMLDesc() + domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    command = ["nsenter", "--mount", "--target", str(daemon_of(lab, A))]
    command += [sys.executable, "-c", HANG, str(old)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout.readline()
        back_up("vda", "friday")
        try:
            status, said = drain(lab, "r01")
        except subprocess.TimeoutExpired:
            status, said = None, "it has not ended in 170 s"
        logged(fleet, A, "describing")
        print(lab.vms()["db"])
    return status != 0, f"the drain's status is {status}: {said}"


run(case)
