"""A transient domain has a disk in libvirt's default directory. Its host loses power, and returns.
The domain must run there again. With `control`, the domain is persistent."""

# Breaks: C4 H4

import sys

from disk_jobs import disk_xml
from domains import xml
from small import A, image, run, soon, var_lib


def case(lab, fleet):
    image(var_lib(lab, A) / "libvirt/images/web.img")
    definition = xml("web", devices=disk_xml("/var/lib/libvirt/images/web.img"))
    if "control" in sys.argv:
        fleet.connection(A).defineXML(definition).create()
    else:
        fleet.connection(A).createXML(definition)
    fleet.wait_until_listed({"web": A})
    fleet.cut_power(A)
    lab.command("undo")
    trouble = lambda: lab.vms()["web"]["last_error"]
    runs = lambda: "running" in [copy.state for copy in fleet.copies("web").values()]
    soon(lambda: runs() or "could not start" in trouble(), 120)
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)
