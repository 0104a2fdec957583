"""A host is cut off, and its daemon is down. Its transient domain is destroyed, and is made anew on a
copy of its disk in another folder. The daemon returns, and later the host is switched off. No other
host may boot the domain on the old disk.
With `heal` the partition ends instead, and the mark must go."""

# Breaks: B4

import sys

from disk_jobs import top_of
from domains import disk, xml
from harness import wait_for
from small import A, image, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    old, new = (image(lab.layout.guests / name) for name in ("old.img", "other/new.img"))
    domain = fleet.connection(A).createXML(xml("db", devices=disk(old)))
    fleet.wait_until_listed({"db": A})
    definition = domain.XMLDesc()
    # The daemon answers this once it has published the label.
    lab.gangway("vm", "label", "db", "--group", "published")
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    wait_for(lambda: lab.vms()["db"]["group"] == "published" and not marks())
    lab.gangway("vm", "label", "db", "--group", "published")
    wait_for(lambda: not marks())
    lab.command("strike", "partition", "r01")
    lab.command("strike", "kill", A)
    domain.destroy()
    fleet.connection(A).createXML(definition.replace(str(old), str(new)))
    lab.command("undo", "kill")
    print("marks:", soon(marks, 60))
    if "heal" in sys.argv:
        lab.command("undo", "partition")
        return not soon(lambda: not marks(), 60), f"the marks are {marks()}"
    fleet.cut_power(A)
    confirm_off(lab, A)
    wait_for(lambda: hosts_running(fleet, "db") or ".gangway-changed" in note_on(lab, "db"))
    for host in hosts_running(fleet, "db"):
        return True, f"{host} runs it on {top_of(fleet.domain(host, 'db'))}"
    return False, note_on(lab, "db")


run(case)
