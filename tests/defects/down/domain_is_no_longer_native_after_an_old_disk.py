"""A transient domain has a local disk. Its host comes back with an old disk, and boots it. Later that host loses power
once more, with no harm to its disk. The domain must be booted again. With `control` the disk never goes back.
"""

from disk_jobs import disk_xml, publish_label
from domains import xml
from old_disk import cut_power_and_go_back, save_disk
from small import A, image, run, soon, var_lib


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")
    image(var_lib(lab, A) / "local.raw")
    fleet.connection(A).createXML(xml("db", devices=disk_xml("/var/lib/local.raw")))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    save_disk(lab, A)
    publish_label(lab, "db", "after")
    cut_power_and_go_back(lab, fleet, A)
    runs = lambda: [h for h, c in fleet.copies("db").items() if c.state == "running"]
    assert soon(runs, 60), lab.vms()
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "later")
    fleet.cut_power(A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    hosts = soon(runs, 45)
    return hosts != [A], f"it runs on {hosts}: {lab.vms()['db']['last_error']}"


run(case)
