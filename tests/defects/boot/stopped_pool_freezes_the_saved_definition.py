"""A domain has a CD given as <source pool= volume=>. That pool is stopped on its host (`virsh
pool-destroy`), which does not disturb the domain. From then on Gangway cannot read the domain,
and shows no sign of it. An overlay is put on the disk. Much later the host loses power, and the
domain is restarted from the old definition: on the BASE image. With the argument `control`, the
pool stays up.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
from pathlib import Path

from common import attempt
from disk_jobs import disk_xml, overlay_on, top_of, writer_image
from small import A, definitions, image, logged, run, soon

CD = "<disk type='volume' device='cdrom'><driver name='qemu' type='raw'/><source pool='iso' volume='tools.iso'/><target dev='hdc'/><readonly/></disk>"


def case(lab, fleet):
    folder = lab.layout.guests
    base, overlay = writer_image(folder / "base.qcow2", "qcow2"), folder / "overlay.qcow2"
    image(folder / "iso/tools.iso")
    pool = f"<pool type='dir'><name>iso</name><target><path>{folder}/iso</path></target></pool>"
    pools = {host: fleet.connection(host).storagePoolDefineXML(pool) for host in fleet.uris}
    for each in pools.values():
        each.create()
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2") + CD)
    fleet.wait_until_listed({"db": A})
    if "control" not in sys.argv:
        pools[A].destroy()
    overlay_on(domain, overlay)
    time.sleep(20)  # four readings of its XML
    print(
        "doctor's status:",
        attempt(lab, "doctor", "r01")[0],
        "; dry run's status:",
        attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")[0],
    )
    print(
        "vm list:",
        {
            key: value
            for key, value in lab.vms()["db"].items()
            if key in ("state", "last_error", "error")
        },
    )
    logged(fleet, A, "the domain ")
    fleet.cut_power(A)
    host = soon(lambda: (host := fleet.running().get("db")) != A and host, 40)
    if not host:
        return False, "it was not restarted from an old definition"
    top = Path(top_of(fleet.domain(host, "db"))).name
    lab.command("undo", "power-loss")
    soon(lambda: A not in fleet.copies("db"), 15)
    print(
        f"restarted on {host}, writing to {top}; after {A} has returned, it is defined on {definitions(fleet, 'db')}"
    )
    return top != overlay.name, f"20 s after the overlay was made, a restart writes to {top}"


run(case, hosts=(2, 2))
