"""A host is cut off. Its transient domain is destroyed, and is made anew on a copy of its disk. The host is
switched off. No other host may boot the domain on the old disk."""

# Breaks: B4

from disk_jobs import top_of
from domains import disk, xml
from harness import wait_for
from small import A, image, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    old, new = (image(lab.layout.guests / name) for name in ("old.img", "new.img"))
    domain = fleet.connection(A).createXML(xml("db", devices=disk(old)))
    fleet.wait_until_listed({"db": A})
    definition = domain.XMLDesc()
    # The label is published by the daemon, which then knows what to compare a change with.
    lab.gangway("vm", "label", "db", "--group", "published")
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    wait_for(lambda: lab.vms()["db"]["group"] == "published" and not marks())
    lab.command("strike", "partition", "r01")
    domain.destroy()
    fleet.connection(A).createXML(definition.replace(old.name, new.name))
    print("marks:", soon(marks, 60))
    fleet.cut_power(A)
    confirm_off(lab, A)
    wait_for(lambda: hosts_running(fleet, "db") or ".gangway-changed" in note_on(lab, "db"))
    for host in hosts_running(fleet, "db"):
        return True, f"{host} runs it on {top_of(fleet.domain(host, 'db'))}"
    return False, note_on(lab, "db")


run(case)
