"""A host comes back with its own disk as it was while its domain was shut off. The domain has been started
since, and must be booted. With `control` the host comes back with its disk as it was."""

# Open: that disk has a definition and no note, so nothing says whose it is, or how old.
# Breaks: H4

from disk_jobs import disk_xml, publish_label
from domains import xml
from old_disk import cut_power_and_go_back, save_disk
from small import A, image, run, soon


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    volume = disk_xml(image(lab.layout.guests / "volume"))
    domain = fleet.connection(A).defineXML(xml("db", devices=volume))
    save_disk(lab, A)
    domain.create()
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "db")
    cut_power_and_go_back(lab, fleet, A)
    hosts = soon(lambda: [h for h, c in fleet.copies("db").items() if c.state == "running"], 30)
    return not hosts, f"it runs on {hosts}: {lab.vms().get('db', {}).get('last_error')}"


run(case)
