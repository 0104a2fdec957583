"""A running domain gets a disk for its next boot, is drained, and boots from that disk."""

from domains import xml
from harness import wait_for
from small import A, B, drain
from tiny import hmp
from virt import move_files


def boot_sector(host):
    """It loops for ever, and has that host's name."""
    return (b"\xeb\xfe" + host.encode()).ljust(510, b"\0") + b"\x55\xaa"


def name_in_boot_sector(domain):
    words = hmp(domain, f"xp /{len(A)}bx 0x7c02").split()[1:]
    name = "".join(chr(int(word, 16)) for word in words)
    return name in (A, B) and name


def boots_from_another_disk(lab, fleet, disk):
    """A verdict for small.run(). The domain's own disk has boot_sector(A)."""
    uuid = fleet.start(A, "web").UUIDString()
    fleet.connection(A).defineXML(xml("web", f"<uuid>{uuid}</uuid>", disk))
    fleet.wait_until_listed({"web": A})
    status, said = drain(lab, "r01")
    print(said)
    assert status in (0, 3), said
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("web")
    domain = fleet.domain(host, "web")
    domain.destroy()
    domain.create()
    found = wait_for(lambda: name_in_boot_sector(domain))
    return found != A, f"the drain exited with {status}; web boots on {host} from {found}'s disk"
