"""A checkpoint that the destination's libvirt refuses keeps a move open, and the domain fenced.

The file of the domain's oldest checkpoint is damaged, and libvirtd restarts. libvirt goes on with
the newer checkpoint, which still names its parent. The control damages nothing.
"""

import subprocess

from ownership_lab import Bug, CONTROL, SOURCE, run, say, start_when_settled, within
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    domain = fleet.start(SOURCE, "db", devices=disk(image).replace("'raw'", "'qcow2'"))
    for name in ("monday", "tuesday"):
        domain.checkpointCreateXML(f"<domaincheckpoint><name>{name}</name></domaincheckpoint>")
    if not CONTROL:
        file = lab.layout.host(SOURCE).libvirt / "lib/libvirt/qemu/checkpoint/db/monday.xml"
        file.write_text(file.read_text().replace("<disks>", "<diskr>"))  # one bit
    lab.command("strike", "kill-libvirtd", SOURCE)
    lab.command("undo")
    fleet.wait_for_libvirtd(SOURCE)
    fleet.wait_until_listed({"db": SOURCE})

    drain = lab.start_drain("r01")
    wait_for(lambda: drain.poll() is not None or lab.vms()["db"]["uncommitted_source"], 150)
    if within(60, lambda: drain.poll() is not None and not move_files(lab)):
        return f"the move has ended, and db is on {list(fleet.copies('db'))}"
    vm = lab.vms()["db"]
    say(fleet.log(vm["host"]).splitlines()[-1])
    fleet.domain(vm["host"], "db").destroy()
    starts = start_when_settled(fleet.domain(vm["host"], "db"), 15)
    raise Bug(
        f"with no fault left, db is still {vm['state']!r} after 60 s; once it has stopped, "
        f"`virsh start` {'works' if starts else 'is refused'}"
    )


run(case)
