"""A domain is shut down and started again. Later its host comes back with its own disk as it was before
that. The host then refuses the domain as another's, and takes its autostart away. It stays down.
With `control` the host comes back with its disk as it was.
"""

# Open: the host cannot tell which of the domain's two lives is the later one.

from common import ask, attempt
from disk_jobs import disk_xml, publish_label
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, image, run, soon


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    volume = disk_xml(image(lab.layout.guests / "volume"))
    domain = fleet.start(A, "db", devices=volume, autostart=True)
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "db")
    save_disk(lab, A)
    domain.destroy()
    wait_for(lambda: not lab.vms())
    domain.create()
    fleet.wait_until_listed({"db": A})

    cut_power_and_go_back(lab, fleet, A)
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    hosts = soon(running, 70)
    print(fleet.copies("db"), lab.vms())
    if not hosts:
        print("vm reboot:", attempt(lab, "vm", "reboot", "db"), fleet.copies("db"))
    for event in ask(lab, "events")[-8:]:
        print("  event:", event["kind"], event["subject"], event["text"])
    return not hosts, f"it runs on {hosts}"


run(case)
