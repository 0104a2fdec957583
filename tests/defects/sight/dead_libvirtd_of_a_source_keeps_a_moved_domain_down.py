"""A source's libvirtd dies at a handover, and stays down. The move commits, and the destination settles it. The
source's gangwayd goes on holding libvirt's lock on the guest's disk. So once the guest has been switched off at its new
host, `virsh start` fails there, for as long as the old host's libvirtd is down.
With `control`, that libvirtd returns first."""


# Promise:

import sys
import time

import libvirt
import small
from common import new_folder
from domains import disk
from harness import wait_for
from small import A, held_at, image, run, soon, start_drain, with_breakpoints
from virt import move_files


def folder_for_qemus_user():
    (folder := new_folder()).chmod(0o755)
    return folder


def case(lab, fleet):
    with_breakpoints(lab, "web")
    lab.layout.guest_log("web").touch()
    lab.layout.guest_log("web").chmod(0o666)
    fleet.start(A, "web", devices=disk(file := image(lab.layout.guests / "nfs/web.raw")))
    assert file.stat().st_uid != 0, "libvirt sets no owners"
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01")
        arrive()
        time.sleep(1)
        lab.command("strike", "kill-libvirtd", A)
    is_committed = lambda vm: vm and vm["host"] != A and not vm["uncommitted_source"]
    wait_for(lambda: is_committed(lab.vms().get("web")))
    host = lab.vms()["web"]["host"]
    wait_for(lambda: not any((lab.layout.host(host).libvirt / "etc/gangway/moves").iterdir()))
    if "control" in sys.argv:
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: not move_files(lab))
    is_locked = lambda: any(f":{file.stat().st_ino} 1 1" in line for line in open("/proc/locks"))
    soon(lambda: not is_locked(), 65)  # the destination holds a lock of its own for up to a minute
    print("the disk is locked:", is_locked())
    domain, began = fleet.domain(host, "web"), time.monotonic()
    domain.destroy()
    try:
        domain.create()
    except libvirt.libvirtError as error:
        return (
            True,
            f"after {time.monotonic() - began:.0f} s, `virsh start` on {host} failed: {error}",
        )
    return False, f"it was stopped and started in {time.monotonic() - began:.1f} s"


small.new_folder = folder_for_qemus_user
run(case, user="libvirt-qemu", ownership=True)
