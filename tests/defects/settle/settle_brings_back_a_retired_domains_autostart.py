"""`vm settle` on the host that has long had a domain undoes what the administrator has changed there.

A move commits, and its source stays off with its move file. The domain is retired at its destination:
it is stopped, and its autostart and checkpoint are removed. A backup of the store is restored, which
drops the verdict, and the source returns. `vm settle` takes the destination's definition for one that was
made by hand, and adds the autostart and checkpoints of the move. In the control the domain still runs.
"""

# Slow: it restores the store.

import subprocess

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, start_probed, within
from domains import Fleet, disk
from faults_lab import SOURCE, boot, drain_held, runs_on
from harness import wait_for
from virt import move_files


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    device = disk(image).replace("'raw'", "'qcow2'")
    domain = start_probed(fleet, SOURCE, "db", devices=device, autostart=True)
    domain.checkpointCreateXML("<domaincheckpoint><name>monday</name></domaincheckpoint>")
    with drain_held(lab, "db", "resumed") as (drain, keeper):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    domain = fleet.domain(keeper, "db")
    domain.checkpointLookupByName("monday").delete()
    domain.setAutostart(False)
    if not IS_CONTROL:
        domain.destroy()

    backup = site.backup()
    await_marks_of(lab, [keeper])
    site.restore(backup)
    wait_for(site.disputing, 60)
    site.accept()
    boot(fleet, SOURCE)
    fleet.wait_until_live()
    wait_for(lambda: site.accept() if site.disputing() else "vm settle" in str(lab.vms()), 60)
    disks = [] if IS_CONTROL else ["--disk", f"vda={image}"]
    assert site.show("vm", "settle", "db", "--on", keeper, *disks).returncode == 0

    checkpoints = [each.getName() for each in domain.listAllCheckpoints()]
    fleet.cut_power(keeper, confirm=False)
    boot(fleet, keeper)
    if (hosts := within(5, lambda: runs_on(fleet, "db"))) or checkpoints:
        raise Bug(f"after a reboot the retired db runs on {hosts}; its checkpoints: {checkpoints}")
    return "db has neither autostart nor a checkpoint"


run(case)
