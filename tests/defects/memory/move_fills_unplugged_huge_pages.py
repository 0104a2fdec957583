"""A domain in huge pages has 32 MiB, and a virtio-mem device of 512 MiB with nothing plugged. Each host has
128 MiB of huge pages. virsh moves it in 32 MiB, and the dry run passes. Gangway reads the unplugged part,
which takes every huge page of the source for good: the move fails, and a neighbour can no longer start.

Like tests/e2e/test_domain_huge_pages.py, it enlarges the machine's pool while it runs. Each host's share is
a mount of its own. In the control the domain has no such device.
"""

# Slow: CI has no time for more labs that are expected to fail.

# Breaks: E10

import atexit

from common import attempt
from field_lab import CONTROL, run
from unusual_domains import (
    A,
    B,
    gangway_move,
    mib_of,
    pid_on,
    up,
    virsh_migrate,
    wait_until_listed,
    xml,
)
from test_domain_huge_pages import enlarge_pool

PAGES = 64
HUGE = "<memoryBacking><hugepages/></memoryBacking>"
MORE = """<maxMemory slots='2' unit='GiB'>4</maxMemory>
    <cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
DEVICE = """<memory model='virtio-mem'><target><size unit='MiB'>512</size><node>0</node>
    <block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>"""


def huge_mib(lab, host):
    pid = pid_on(lab, "web", host)
    return mib_of(pid, "Private_Hugetlb") + mib_of(pid, "Shared_Hugetlb")


def case(lab):
    added = enlarge_pool(2 * PAGES)
    atexit.register(enlarge_pool, -added)
    assert added == 2 * PAGES
    fleet = up(lab)
    for host in A, B:
        (mount := lab.folder / f"huge-{host}").mkdir()
        enter = lab.layout.host(host).enter
        step = f"mount -nt hugetlbfs -o size={2 * PAGES}M huge {mount}\n"
        enter.write_text(enter.read_text().replace('exec "$@"', step + 'exec "$@"'))
        fleet.cut_power(host, confirm=False)
    lab.command("undo")
    for host in A, B:
        fleet.wait_for_libvirtd(host)
    fleet.wait_until_live()
    fleet.connection(B).defineXML(xml("web", 32, HUGE + MORE, DEVICE * (not CONTROL))).create()
    status, said = virsh_migrate(fleet, "web", B, A)
    assert status == 0, said
    fleet.connection(A).createXML(xml("other", 32, HUGE)).destroy()
    wait_until_listed(lab, "web", A)
    dry = attempt(lab, "vm", "move", "web", "--to", B, "--max-pause", "20s", "--dry-run")[0]
    before = huge_mib(lab, A)
    status, said, report = gangway_move(lab, "web", B, "--max-pause", "20s", timeout=20)
    print(said, fleet.copies("web"))
    if status == 0:
        after = huge_mib(lab, B)
        return after <= before, f"it moved, and had {before} MiB of huge pages, and has {after}"
    try:
        neighbour = fleet.connection(A).createXML(xml("other", 32, HUGE)) and "starts"
    except Exception as error:
        neighbour = f"no longer starts ({str(error)[-60:]})"
    return False, (
        f"the dry run's status is {dry}, but it stays ({report['moves'][0]['reason']}). It had {before} MiB"
        f" of huge pages, and has {huge_mib(lab, A)}. A neighbour {neighbour}"
    )


run(case)
