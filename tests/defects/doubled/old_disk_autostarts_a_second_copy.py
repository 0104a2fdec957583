"""A domain with autostart is shut off on its host, and the host's disk is saved. The domain is started, and gets an overlay.
The host is switched off, and comes back with that old disk. The domain must not be booted on its base image.
With `control` the host comes back with its disk as it was.
With `drained` the host is drained instead, and must not start a second copy. That case is fixed.
Its disk is a LUN, so no host sees another's locks.
"""

# Open: libvirt starts what its disk tells it to, unless another host runs that domain.

# Breaks: B2 H4 B4

import contextlib
import sys

from common import ask
from disk_jobs import (
    LUN,
    disk_xml,
    overlay_on,
    publish_label,
    shared_lun,
    top_of,
    works,
    writer_image,
)
from domains import xml
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, drain, run, soon
from virt import qemu_processes

AT_HOME = "drained" not in sys.argv


def case(lab, fleet):
    base, overlay = writer_image(lab.layout.guests / "base.raw"), lab.layout.guests / "top.qcow2"
    with contextlib.nullcontext() if AT_HOME else shared_lun(lab, fleet, base):
        volume = disk_xml(base) if AT_HOME else disk_xml(LUN, driver="cache='none'", kind="block")
        domain = fleet.connection(A).defineXML(xml("db", devices=volume))
        domain.setAutostart(True)
        save_disk(lab, A)
        domain.create()
        fleet.wait_until_listed({"db": A})
        assert works(domain)
        if AT_HOME:
            overlay_on(domain, overlay)
            publish_label(lab, "db", "after")
            assert works(domain) and top_of(domain) == str(overlay)
        else:
            status, said = drain(lab, "r01")
            assert status == 0, said
        written = base.stat().st_mtime_ns
        cut_power_and_go_back(lab, fleet, A)
        fleet.wait_until_live()
        running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
        if AT_HOME:
            domain = fleet.domain(wait_for(running)[0], "db")
            assert works(domain)
            soon(lambda: lab.vms()["db"]["group"] != "after", 8)
            shown = base.stat().st_mtime_ns != written
            verdict = f"it runs on {top_of(domain)}; the base was written: {shown}"
        else:
            if soon(lambda: len(running()) > 1, 10):
                soon(lambda: len(running()) < 2, 20)  # does Gangway end it?
            writers = {h: works(fleet.domain(h, "db")) for h in running()}
            shown, verdict = (
                len(writers) > 1,
                f"it writes on {writers}; QEMUs {qemu_processes(lab, 'db')}",
            )
        print({key: lab.vms()["db"].get(key) for key in ("host", "state", "group", "note")})
        for event in ask(lab, "events")[-4:]:
            print("  event:", event["kind"], event["subject"], event["text"])
        return shown, verdict


run(case)
