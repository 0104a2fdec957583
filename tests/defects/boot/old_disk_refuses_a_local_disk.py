"""A host returns with its disk as it was before a label of its domain was changed. That domain has a local disk, which
no other host could make it use. It must be booted at home. With `control` the host's disk is as it was."""

# Breaks: H4

from disk_jobs import disk_xml, publish_label
from old_disk import cut_power_and_go_back, save_disk
from small import A, image, run, soon, var_lib


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    image(var_lib(lab, A) / "local.raw")
    fleet.start(A, "db", devices=disk_xml("/var/lib/local.raw"))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    save_disk(lab, A)
    publish_label(lab, "db", "after")
    cut_power_and_go_back(lab, fleet, A)
    hosts = soon(lambda: [h for h, c in fleet.copies("db").items() if c.state == "running"], 60)
    return hosts != [A], f"it runs on {hosts}: {lab.vms()['db']['last_error']}"


run(case)
