"""`virsh define` (or `virsh edit`) succeeds during a move's pause. The destination gets the old
definition, and the new one stays on the host that is switched off. If the domain was transient
until then, the new definition is even deleted.
"""

# Open: expected to fail until this defect is fixed.

import time

from domains import xml
from harness import wait_for
from small import A, INACTIVE, end_of, held_at, run, start_drain, with_breakpoints


def case(lab, fleet):
    lost = []
    for name in ("persistent", "transient"):
        with_breakpoints(lab, name)
        domain = (
            fleet.start(A, name, autostart=True)
            if name == "persistent"
            else fleet.connection(A).createXML(xml(name))
        )
        wait_for(lambda: fleet.running().get(name) == A)
        edited = domain.XMLDesc(INACTIVE).replace("</name>", "</name><title>edited</title>", 1)
        with held_at(lab, name, "paused") as arrive:
            process = start_drain(lab, "r01")
            arrive()
            time.sleep(1)
            fleet.connection(A).defineXML(edited)
            time.sleep(2)
        print("drain:", end_of(lab, process))
        time.sleep(2)
        has_edit = {
            host: "edited" in fleet.domain(host, name).XMLDesc(INACTIVE)
            for host in fleet.copies(name)
        }
        print(name, fleet.copies(name), "; has the edit:", has_edit)
        if not has_edit[fleet.running()[name]]:
            lost.append(name + (": left at the source" if any(has_edit.values()) else ": deleted"))
        lab.gangway("uncordon", "r01")
    return lost, f"edits that did not follow their domains: {lost}"


run(case)
