"""A transient domain with a local disk has a note as 3253054 wrote it. Its host loses power, and returns.
The domain must run there again.
"""

# Open: that release did not note whose XML a domain has, so it is checked like another host's.
# Breaks: C4 H4

from disk_jobs import disk_xml
from domains import xml
from harness import wait_for
from old_note import EPOCH, make_note_old
from small import A, image, run, var_lib
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    image(var_lib(lab, A) / "libvirt/images/web.img")
    definition = xml("web", devices=disk_xml("/var/lib/libvirt/images/web.img"))
    note = make_note_old(lab, fleet, fleet.connection(A).createXML(definition))
    wait_for(lambda: EPOCH in note.read_bytes())
    fleet.cut_power(A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    wait_for(lambda: hosts_running(fleet, "web") or "could not start" in note_on(lab, "web"))
    return not hosts_running(fleet, "web"), note_on(lab, "web")


run(case)
