"""A destination's libvirtd dies in Prepare, before it has started QEMU, and is restarted.

libvirt then lists the domain there as paused, with no QEMU, and Gangway leaves that. That host must
become safe. With the argument `autostart` the domain has autostart. The control kills libvirtd once QEMU is there.
"""


import sys

from faults_lab import (
    Bug,
    CONTROL,
    PAUSE,
    SOURCE,
    attempt,
    kill_libvirtd_in_prepare,
    run,
    use_libvirt_11,
    within,
)
from domains import Fleet
from virt import move_files, qemu_processes

END = "r02-h02"


def case(lab):
    fleet = Fleet(lab)
    lab.gangway("cordon", "r02-h01")
    fleet.start(SOURCE, "web", autostart="autostart" in sys.argv)
    fleet.wait_until_listed({"web": SOURCE})
    drain = kill_libvirtd_in_prepare(fleet, END, "web", before_qemu=not CONTROL)
    lab.command("strike", "kill-libvirtd", END)
    lab.command("undo")
    fleet.wait_for_libvirtd(END)
    lab.gangway("uncordon", "r02-h01")
    assert drain.wait(100) == 0
    within(20, lambda: len(fleet.copies("web")) == 1 and not move_files(lab))
    lab.gangway("uncordon", "r01")
    status, said = attempt(lab, "drain", END, *PAUSE)
    if status != 0:
        qemus = list(qemu_processes(lab, "web").values())
        raise Bug(
            f"web's QEMUs are on {qemus}, but {END} lists {fleet.copy(END, 'web')}: {said.splitlines()[-1]}"
        )
    return f"{END} is safe"


if "11" in sys.argv:
    use_libvirt_11()
run(case)
