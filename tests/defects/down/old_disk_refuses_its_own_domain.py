"""A domain is shut down and started again. Later its host comes back with its own disk as it was before
that. The host must boot the domain from its later definition, with its autostart.
With `control` the host comes back with its disk as it was.
"""

# Breaks: H4

from common import ask
from disk_jobs import disk_xml, publish_label
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, INACTIVE, image, run, soon


def case(lab, fleet):
    def begin_life(label):
        domain.destroy()
        wait_for(lambda: not lab.vms())
        domain.create()
        fleet.wait_until_listed({"db": A})
        publish_label(lab, "db", label)

    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    volume = disk_xml(image(lab.layout.guests / "volume"))
    domain = fleet.start(A, "db", devices=volume, autostart=True)
    fleet.wait_until_listed({"db": A})
    # A cluster's very first note may be written before its host knows the store.
    wait_for((lab.layout.host(A).data_dir / "store-mark").exists)
    begin_life("earlier-life")
    save_disk(lab, A)
    begin_life("later-life")

    cut_power_and_go_back(lab, fleet, A)
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    hosts = soon(running, 120)
    for event in ask(lab, "events")[-8:]:
        print("  event:", event["kind"], event["subject"], event["text"])
    if hosts != [A]:
        return True, f"it runs on {hosts}"
    domain = fleet.domain(A, "db")
    is_later = all("later-life" in domain.XMLDesc(flags) for flags in (0, INACTIVE))
    autostart = domain.autostart()
    return not (is_later and autostart), f"the later definition: {is_later}; autostart: {autostart}"


run(case)
