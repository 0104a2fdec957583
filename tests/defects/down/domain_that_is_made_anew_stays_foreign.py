"""A transient domain arrives in a drain. Its owner destroys it, and at once makes it anew there, with
the same UUID and a local disk. Its host reboots. The domain must run there again.
The daemon is stopped between the two commands, so that no list shows the domain as gone. With `plain`
nothing is stopped, and the script fails only by chance. With `control`, the owner waits for such a list."""

# Breaks: H4 C4

import sys

from disk_jobs import disk_xml, publish_label
from domains import xml
from harness import wait_for
from small import A, drain, image, run, soon, var_lib
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    uuid = fleet.connection(A).createXML(xml("web")).UUIDString()
    fleet.wait_until_listed({"web": A})
    assert drain(lab, "r01")[0] == 0
    host = fleet.running()["web"]
    notes = lab.layout.host(host).libvirt / "etc/gangway"
    image(var_lib(lab, host) / "libvirt/images/web.img")
    anew = xml("web", f"<uuid>{uuid}</uuid>", disk_xml("/var/lib/libvirt/images/web.img"))
    old = (notes / uuid).read_bytes()
    if not sys.argv[1:]:
        lab.command("strike", "pause", host)
    fleet.domain(host, "web").destroy()
    if "plain" in sys.argv:
        wait_for(lambda: "web" not in lab.vms())
    if "control" in sys.argv:
        wait_for(lambda: not (notes / uuid).exists() and not (notes / f"{uuid}.foreign").exists())
    fleet.connection(host).createXML(anew)
    if not sys.argv[1:]:
        lab.command("undo", "pause")
    wait_for(lambda: (notes / uuid).exists() and not (notes / f"{uuid}.runs").exists())
    fleet.wait_until_listed({"web": host})
    assert (notes / uuid).read_bytes() != old
    publish_label(lab, "web", "anew")
    fleet.cut_power(host)
    lab.command("undo")
    wait_for(lambda: hosts_running(fleet, "web") or "could not start" in note_on(lab, "web"))
    hosts = soon(lambda: hosts_running(fleet, "web"), 5)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'web')}"


run(case)
