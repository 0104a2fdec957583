"""A host is cut off, and its daemon is restarted meanwhile. So the daemon runs, and reaches its
storage. A domain then gets a second disk, and the host loses power. The change must be marked beside
the disks, so that no other host boots the older definition.
With `control`, the daemon is not restarted."""

# Breaks: B4 H4

import sys

from domains import disk
from harness import wait_for
from small import A, CONFIG, image, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    domain = fleet.start(A, "db", devices=disk(image(lab.layout.guests / "first.img")))
    fleet.wait_until_listed({"db": A})
    wait_for((lab.layout.host(A).libvirt / f"etc/gangway/{domain.UUIDString()}.stamp").exists)
    lab.command("strike", "partition", "r01")
    if "control" not in sys.argv:
        lab.command("strike", "kill", A)
        before = len(fleet.log(A))
        lab.command("undo", "kill")
        wait_for(lambda: fleet.log(A)[before:])  # the next daemon has started
    second = disk(image(lab.layout.guests / "second.img")).replace("vda", "vdb")
    domain.attachDeviceFlags(second, CONFIG | 1)
    print("marks:", soon(lambda: list(lab.layout.guests.glob(".gangway-changed-*")), 15))
    print(fleet.log(A)[-500:])
    fleet.cut_power(A)
    confirm_off(lab, A)
    wait_for(
        lambda: "waits" in note_on(lab, "db")
        or "gangway-changed" in note_on(lab, "db")
        or hosts_running(fleet, "db")
    )
    hosts = soon(lambda: hosts_running(fleet, "db"), 15)
    if not hosts:
        return False, "it is not booted: " + note_on(lab, "db")
    has_it = "second.img" in fleet.domain(hosts[0], "db").XMLDesc()
    return not has_it, f"it was booted on {hosts[0]}; it has its second disk: {has_it}"


run(case)
