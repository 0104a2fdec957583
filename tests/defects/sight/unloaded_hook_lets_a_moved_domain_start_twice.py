"""A daemon is killed between writing libvirt's hook and reloading libvirtd. No later daemon reloads it.

libvirtd has started without the hook, as before Gangway is installed. A slow disk widens the moment.
Long afterwards that host is a source, and its daemon dies at a handover. The owner finds the domain
paused there, and gives `virsh destroy` and `virsh start`. The control does not kill the first daemon.
"""


import shutil

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, run, runs_on, starts, watch
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    hooks = lab.layout.host(SOURCE).libvirt / "etc/hooks"
    lab.command("strike", "kill", SOURCE)
    lab.command("strike", "kill-libvirtd", SOURCE)
    shutil.rmtree(hooks)
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(SOURCE)
    watch(lab, "web")
    domain = fleet.start(SOURCE, "web")

    lab.command("strike", "slow-disk", SOURCE)
    lab.command("undo", "kill")
    wait_for((hooks / "daemon.d/gangway-move").is_symlink, 30)
    if not CONTROL:
        lab.command("strike", "kill", SOURCE)
    lab.command("undo")
    fleet.wait_until_live()
    fleet.wait_until_listed({"web": SOURCE})
    doctor, _ = attempt(lab, "doctor", SOURCE)

    with drain_held(lab, "web", "committed") as (drain, end):
        lab.command("strike", "kill", SOURCE)
    wait_for(lambda: runs_on(fleet, "web") == [end])
    domain.destroy()
    assert SOURCE in move_files(lab)
    if starts(domain, 5) and len(runs_on(fleet, "web")) > 1:
        raise Bug(
            f"the doctor exited with {doctor}; `virsh start` passed the move file, and web runs on {runs_on(fleet, 'web')}"
        )
    return "`virsh start` is refused at the source"


run(case)
