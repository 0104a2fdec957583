"""A host loses power after the ledger has a record of a domain that was just started, and before the
host has its note. Once it has returned, the domain must run, and only its host may have a definition of it.
With `control`, the host has its note before the loss.
"""

# Breaks: H4 H3 A5

import sys

from domains import xml
from harness import wait_for
from small import A, definitions, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    fleet.start(A, "first")
    fleet.wait_until_listed({"first": A})
    domain = fleet.connection(A).defineXML(xml("web"))
    note = lab.layout.host(A).libvirt / "etc/gangway" / domain.UUIDString()
    obstacle = note.with_suffix(".new")  # a directory there keeps the note from being written
    if "control" not in sys.argv:
        obstacle.mkdir()
    domain.create()
    wait_for(lambda: "web" in lab.vms())
    if "control" in sys.argv:
        fleet.wait_until_listed({"first": A, "web": A})
    fleet.cut_power(A)
    if obstacle.exists():
        obstacle.rmdir()
    is_elsewhere = lambda vm: vm["state"] == "running" and vm["host"] != A
    waits = lambda: "was not confirmed" in note_on(lab, "web")
    wait_for(
        lambda: is_elsewhere(lab.vms()["first"]) and (is_elsewhere(lab.vms()["web"]) or waits())
    )

    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    wait_for(lambda: lab.vms()["web"]["state"] == "running")
    is_right = soon(lambda: list(definitions(fleet, "web")) == hosts_running(fleet, "web"), 120)
    return (
        not is_right,
        f"it is defined on {definitions(fleet, 'web')}, and runs on {hosts_running(fleet, 'web')}",
    )


run(case)
