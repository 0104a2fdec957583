"""The disk of a libvirt host's data_dir dies, and its daemon is restarted. Its domain needs nothing
on that disk. With the argument `control`, the disk stays sound.
"""

import sys

from common import lab_up
from domains import xml
from harness import wait_for
from storage_lab import fail_disk, main, start_drain, tail, within
from virt import Hosts, cluster

HOST = "r01-h01"


def case():
    document = cluster(hosts=(1, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        Hosts(lab).connection(HOST).defineXML(xml("web")).create()
        wait_for(lambda: lab.vms().get("web", {}).get("state") == "running")
        if "control" not in sys.argv:
            fail_disk(lab.hosts()[HOST]["data_dir"])
        lab.command("strike", "kill", HOST)
        lab.command("undo")
        draining = start_drain(lab, "r01")
        if within(120, lambda: draining.poll() == 0):
            return False, "the host was drained"
        tail(lab.hosts()[HOST]["log"], 1)
        return True, "the daemon does not start, so the host with the broken disk cannot be drained"


main(case)
