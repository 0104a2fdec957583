"""A host loses power after the ledger has a record of a new domain with autostart, and before the
host has its note. An administrator runs `gangway vm delete`. The host returns, and must not start
the domain. With `control`, the host has its note before the loss. With `kept`, nobody deletes the
domain, and it must run again.
"""

import sys

from domains import xml
from harness import wait_for
from small import A, run, soon
from test_restart_gate import hosts_running


def case(lab, fleet):
    lab.gangway("cordon", "r02")
    fleet.start(A, "first", autostart=True)
    fleet.wait_until_listed({"first": A})
    domain = fleet.connection(A).defineXML(xml("web"))
    domain.setAutostart(True)
    note = lab.layout.host(A).libvirt / "etc/gangway" / domain.UUIDString()
    obstacle = note.with_suffix(".new")  # a directory there keeps the note from being written
    if "control" not in sys.argv:
        obstacle.mkdir()
    domain.create()
    trace = note.with_suffix(".stamp" if "control" in sys.argv else ".runs")
    wait_for(lambda: "web" in lab.vms() and trace.exists())
    fleet.cut_power(A)
    wait_for(lambda: lab.vms()["web"]["state"] == "stopped")
    if "kept" not in sys.argv:
        lab.gangway("vm", "delete", "web")
        wait_for(lambda: "web" not in lab.vms())

    if obstacle.exists():
        obstacle.rmdir()
    lab.command("undo")
    wait_for(lambda: hosts_running(fleet, "first"))
    if "kept" in sys.argv:
        hosts = soon(lambda: hosts_running(fleet, "web"), 60)
        return hosts != [A], f"the domain runs on {hosts}"
    hosts = soon(lambda: hosts_running(fleet, "web"), 10)
    return hosts, f"the deleted domain runs on {hosts or 'no host'}"


run(case)
