"""A host is cut off. Its transient domain is destroyed, and is made anew on a copy of its disk. The host is
switched off. No other host may boot the domain on the old disk."""

# Breaks: B4

import re

from disk_jobs import top_of
from domains import disk, xml
from harness import wait_for
from small import A, image, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    old, new = (image(lab.layout.guests / name) for name in ("old.img", "new.img"))
    label = "<metadata><gangway:guest xmlns:gangway='urn:gangway:guest' group='g'/></metadata>"
    domain = fleet.connection(A).createXML(xml("db", label, disk(old)))
    fleet.wait_until_listed({"db": A})
    definition = domain.XMLDesc()
    # The daemon then knows what to compare a change with. The same label again causes no mark.
    lab.gangway("vm", "label", "db", "--group", "g")
    assert domain.XMLDesc() == definition
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    lab.command("strike", "partition", "r01")
    domain.destroy()
    fleet.connection(A).createXML(definition.replace(old.name, new.name))
    print("marks:", soon(marks, 60))
    fleet.cut_power(A)
    confirm_off(lab, A)
    waits = lambda: re.search("could not tell the store|without reporting", note_on(lab, "db"))
    wait_for(lambda: hosts_running(fleet, "db") or waits())
    for host in hosts_running(fleet, "db"):
        return True, f"{host} runs it on {top_of(fleet.domain(host, 'db'))}"
    return False, note_on(lab, "db")


run(case)
