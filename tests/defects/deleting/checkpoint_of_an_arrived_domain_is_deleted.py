"""A backup makes a checkpoint of a domain that has just arrived, before the daemon there has defined
it. The command succeeds, so libvirt must still have that checkpoint afterwards.
With `control`, it is made after the drain."""

# Breaks: H3, B3

import sys

from disk_jobs import disk_xml, works, writer_image
from small import A, arriving_qemu, end_of, held_at, patient, run, start_drain, with_breakpoints

CHECKPOINT = "<domaincheckpoint><name>{}</name></domaincheckpoint>"


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    disk = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    fleet.start(A, "db", devices=disk_xml(disk, "qcow2")).checkpointCreateXML(
        CHECKPOINT.format("mon")
    )
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        lab.command("strike", "pause", host)  # only to force the order
    domain = fleet.domain(host, "db")
    assert works(domain)
    if "control" not in sys.argv:
        domain.checkpointCreateXML(CHECKPOINT.format("tue"))
    lab.command("undo", "pause")
    assert end_of(lab, drain)[0] == 0
    if "control" in sys.argv:
        domain.checkpointCreateXML(CHECKPOINT.format("tue"))
    names = sorted(each.getName() for each in domain.listAllCheckpoints())
    return names != ["mon", "tue"], f"its checkpoints are {names}"


run(case)
