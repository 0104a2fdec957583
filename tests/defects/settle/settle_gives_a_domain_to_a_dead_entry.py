"""`vm settle` takes libvirt's dead entry for the running guest. The domain ends defined on no host.

The destination's libvirtd dies before it has started QEMU, and the source loses power. The
administrator runs the command that `vm list` gives. The control's libvirtd dies once QEMU is there.
"""


import sys

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    boot,
    kill_libvirtd_in_prepare,
    last_error,
    run,
    say,
    use_libvirt_11,
    within,
)
from domains import Fleet
from harness import wait_for
from virt import move_files, qemu_processes

END = "r02-h02"


def case(lab):
    fleet = Fleet(lab)
    lab.gangway("cordon", "r02-h01")
    uuid = fleet.start(SOURCE, "web").UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    drain = kill_libvirtd_in_prepare(fleet, END, "web", before_qemu=not CONTROL)
    fleet.cut_power(SOURCE, confirm=False)
    lab.command("strike", "kill-libvirtd", END)
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(END)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    within(30, lambda: move_files(lab) == {SOURCE})
    say("vm list:", wait_for(lambda: last_error(lab, uuid), 20))
    status, said = attempt(lab, "vm", "settle", "web", "--on", END)

    boot(fleet, SOURCE)
    within(30, lambda: not move_files(lab))
    if not within(10, lambda: any(copy.persistent for copy in fleet.copies("web").values())):
        attempt(lab, "vm", "list")
        attempt(lab, "events")
        raise Bug(
            f"`vm settle` exited with {status}: {said!r}. web has {len(qemu_processes(lab, 'web'))} QEMUs, "
            "and with all hosts back it is defined on none"
        )
    return f"the hosts have {fleet.copies('web')}"


if "11" in sys.argv:
    use_libvirt_11()
run(case)
