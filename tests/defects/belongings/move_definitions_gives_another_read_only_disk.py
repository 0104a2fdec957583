"""`--move-definitions` moves a domain to a host whose copy of its read-only disk has other data.

The two files have one size, and differ in one block. No fault is needed. In the control that block
is the first, and the domain rightly stays.
"""

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run, start_when_settled
from domains import Fleet, disk, xml
from harness import wait_for
from virt import move_files

IMAGE = "/var/lib/libvirt/images/data.img"


def case(lab):
    fleet = Fleet(lab, allow=[IMAGE])
    own = lambda host: lab.layout.host(host).libvirt / IMAGE.removeprefix("/var/")
    for host in fleet.uris:
        own(host).parent.mkdir(exist_ok=True)
        with open(own(host), "wb") as file:
            file.truncate(64 << 20)
            file.seek(0 if CONTROL else (40 << 20) + (512 << 10))
            file.write(b"release 2" if host == SOURCE else b"release 1")
    read_only = disk(IMAGE).replace("</disk>", "<readonly/></disk>")
    fleet.connection(SOURCE).defineXML(xml("app", devices=read_only))

    status, _ = attempt(lab, "drain", "r01", "--move-definitions", "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("app")
    assert start_when_settled(fleet.domain(host, "app"))
    if own(host).read_bytes() != own(SOURCE).read_bytes():
        raise Bug(f"the drain exited with {status}, and app boots on {host} with other data in vda")
    return f"app is on {host}, with its own data"


run(case)
