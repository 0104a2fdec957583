"""A host whose libvirtd is dead is still listed as having a domain that has left it.

The domain's next move loses its destination at the handover. It must be returned to its source, or be
reported, and it must keep its checkpoint. In the control that libvirtd does not die.
"""

# Slow: it waits 30 s for a return that rightly does not come.


import subprocess

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    THIRD,
    ask,
    attempt,
    drain_held,
    last_error,
    run,
    say,
    virsh_migrate,
    watch,
    within,
)
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    watch(lab, "db")
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    first = fleet.start(THIRD, "db", devices=disk(image).replace("'raw'", "'qcow2' cache='none'"))
    fleet.wait_until_listed({"db": THIRD})
    lab.command("strike", "pause", THIRD)  # so that libvirtd dies before the daemon's next list
    domain = virsh_migrate(fleet, first, SOURCE)
    if not CONTROL:
        lab.command("strike", "kill-libvirtd", THIRD)
    lab.command("undo", "pause")
    uuid = domain.UUIDString()
    domain.checkpointCreateXML("<domaincheckpoint><name>monday</name></domaincheckpoint>")
    wait_for(lambda: any(vm["host"] == SOURCE for vm in ask(lab, "vm", "list")), 30)

    with drain_held(lab, "db", "committed", "--to", "r02") as (drain, end):
        fleet.cut_power(end)  # the lab runs `host confirm-off`
    within(30, lambda: SOURCE not in move_files(lab) and drain.poll() is not None)
    at_source, advice = fleet.copy(SOURCE, "db"), last_error(lab, uuid)
    say(drain.said()[-900:])
    if not at_source:
        attempt(lab, "vm", "settle", "db", "--on", SOURCE)

    lab.command("undo")
    for host in (end, THIRD):
        fleet.wait_for_libvirtd(host)
    wait_for(lambda: not move_files(lab), 60)
    (host,) = fleet.copies("db")
    checkpoints = [each.getName() for each in fleet.domain(host, "db").listAllCheckpoints()]
    attempt(lab, "events")
    if not at_source or not checkpoints:
        raise Bug(
            f"with {end} off, the drain exited with {drain.poll()}, the source had {at_source}, and `vm list` said {advice!r}. "
            f"With all hosts back, db is on {host} with the checkpoints {checkpoints}"
        )
    return f"db is on {host}, with its checkpoint"


run(case)
