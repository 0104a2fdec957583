"""A domain that needs huge pages is shut off. Of two destinations only one has huge pages. With
`--move-definitions` the domain goes to the other one, the drain exits with 0, and `virsh start` fails.

With `next-boot` the domain runs in ordinary pages, and has been given huge ones for its next boot.
In the control it runs in huge pages, and is kept from that host. The machine's pool is enlarged meanwhile.
"""

import atexit
import sys

import libvirt
from domains import xml
from harness import wait_for
from small import B2, A, B, drain, run
from test_domain_huge_pages import POOL, enlarge_pool
from virt import move_files

HUGE = "<memoryBacking><hugepages/></memoryBacking>"


def show_own_pools(lab, fleet, pools):
    """The hosts share one kernel, so each is shown counters of its own, and a mount of that size."""
    for host, pages in pools.items():
        counters = lab.folder / f"pool-{host}"
        (mount := counters / "mount").mkdir(parents=True)
        for name, value in {"nr": pages, "free": pages, "resv": 0}.items():
            (counters / f"{name}_hugepages").write_text(f"{value}\n")
        enter = lab.layout.host(host).enter
        mounts = f"mount -n --bind {counters} {POOL}\nmount -nt hugetlbfs -o size={2 * pages}M huge {mount}\n"
        enter.write_text(enter.read_text().replace('exec "$@"', mounts + 'exec "$@"'))
        fleet.cut_power(host, confirm=False)
    lab.command("undo")
    for host in pools:
        fleet.wait_for_libvirtd(host)
    fleet.wait_until_live()


def case(lab, fleet):
    added = enlarge_pool(32)
    atexit.register(enlarge_pool, -added)
    assert added == 32
    show_own_pools(lab, fleet, {A: 32, B: 0, B2: 32})
    domain = fleet.start(A, "web", HUGE * ("next-boot" not in sys.argv))
    if "next-boot" in sys.argv:
        fleet.connection(A).defineXML(xml("web", f"<uuid>{domain.UUIDString()}</uuid>{HUGE}"))
    elif "control" not in sys.argv:
        domain.destroy()

    status, said = drain(lab, "r01", "--move-definitions")
    print(status, said)
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("web")
    domain = fleet.domain(host, "web")
    if domain.isActive():
        domain.destroy()
    try:
        domain.create()
    except libvirt.libvirtError as error:
        assert host == B
        return (
            True,
            f"the drain exited with {status} ({said}), and on {host} `virsh start` fails: {error}",
        )
    return False, f"the domain starts on {host}"


run(case)
