"""A domain's qcow2 image on NFS keeps its data in a separate file, whose owner libvirt 11 sets too.
The source's paused QEMU dies just after the handover. As libvirt clears it away, it gives the data
file to root, unless a mount guards a <dataStore> as it does the disk's own <source>.
NFS checks the owner at each write, so the guest at its destination can no longer write.

With `control`, the image holds its own data."""

# Slow: it needs libvirt 11.3 in build/backports.

from rounds_lab import CONTROL as IS_CONTROL
from rounds_lab import use_libvirt_11

from disk_jobs import disk_xml, sh
from gangway_lab import processes
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import wait_for
from owners_lab import run, with_breakpoints
from small import A, end_of, held_at, hosts_running, start_drain
from virt import move_files, qemu_processes


def case(lab, fleet):
    folder = lab.layout.guests / "nfs"
    folder.mkdir()
    options = [] if IS_CONTROL else ["-o", f"data_file={folder}/web.data"]
    sh("qemu-img", "create", "-f", "qcow2", *options, folder / "web.qcow2", "1M")
    owners = lambda: {file.name: file.stat().st_uid for file in folder.glob("web.*")}
    with_breakpoints(lab, "web")
    fleet.start(A, "web", devices=disk_xml(folder / "web.qcow2", "qcow2"))
    assert set(owners().values()) == {QEMU_USER_ID}, owners()
    fleet.wait_until_listed({"web": A})

    with held_at(lab, "web", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        processes.kill([pid for pid, host in qemu_processes(lab, "web").items() if host == A])
        wait_for(lambda: not fleet.connection(A).listDomainsID())
    print("the drain:", end_of(lab, drain))
    wait_for(lambda: not move_files(lab) and len(fleet.copies("web")) == 1)
    (host,) = wait_for(lambda: hosts_running(fleet, "web"))
    return 0 in owners().values(), f"web runs on {host}, and its files' owners are {owners()}"


use_libvirt_11()
run(case)
