"""Two domains of one host share a writable disk through that host's page cache (cache='unsafe'). The
host loses power. They must not be booted on two hosts, each of which would cache that disk for itself.
With `control`, the disk has cache='writeback', which caches in the same way."""

# Breaks: B3, H4

import sys

from disk_jobs import disk_xml
from small import A, image, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    cache = "writeback" if "control" in sys.argv else "unsafe"
    shared = image(lab.layout.guests / "quorum.img")
    disk = disk_xml(shared, "raw", f"cache='{cache}'", "<shareable/>")
    names = ["db1", "db2"]
    for name in names:
        fleet.start(A, name, devices=disk)
    fleet.wait_until_listed(dict.fromkeys(names, A))
    fleet.wait_until_attended([A])
    fleet.cut_power(A)
    hosts = lambda: {name: hosts_running(fleet, name) for name in names}
    waits = lambda: all(
        "shareable" in note_on(lab, name) or "unsafe" in note_on(lab, name) for name in names
    )
    assert soon(lambda: all(hosts().values()) or waits(), 90), note_on(lab, "db1")
    used = {host for each in hosts().values() for host in each}
    return len(used) > 1, f"they run on {hosts()}; {note_on(lab, 'db1')}"


run(case)
