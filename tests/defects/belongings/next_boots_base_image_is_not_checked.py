"""A running domain is moved to a host with another base image under a disk of its next boot.

`virsh attach-disk --config` has given it a shared overlay, whose backing file is on its host's own
disk. No fault is needed. The control attaches the disk to the running domain too.
"""

import libvirt
import subprocess

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run, start_when_settled
from domains import Fleet, disk
from harness import wait_for
from virt import move_files

BASE = "/var/lib/libvirt/images/base.raw"


def case(lab):
    fleet = Fleet(lab, allow=[BASE])
    own = lambda host: lab.layout.host(host).libvirt / BASE.removeprefix("/var/")
    for host in fleet.uris:
        own(host).parent.mkdir(exist_ok=True)
        own(host).write_bytes((b"A" if host == SOURCE else b"B") * (1 << 20))
    lab.layout.guests.mkdir(exist_ok=True)
    overlay, options = lab.layout.guests / "data.qcow2", ["-u", "-F", "raw", "-b", BASE]
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", *options, overlay, "1M"], check=True)
    flags = libvirt.VIR_DOMAIN_AFFECT_CONFIG | libvirt.VIR_DOMAIN_AFFECT_LIVE * CONTROL
    fleet.start(SOURCE, "web").attachDeviceFlags(disk(overlay).replace("'raw'", "'qcow2'"), flags)
    fleet.wait_until_listed({"web": SOURCE})

    status, _ = attempt(lab, "drain", "r01", "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("web")
    fleet.domain(host, "web").destroy()
    assert start_when_settled(fleet.domain(host, "web"))
    assert BASE in fleet.domain(host, "web").XMLDesc()
    if own(host).read_bytes() != own(SOURCE).read_bytes():
        raise Bug(
            f"the drain exited with {status}, and web boots on {host} over another base image"
        )
    return f"web is on {host}, and boots over its own base image"


run(case)
