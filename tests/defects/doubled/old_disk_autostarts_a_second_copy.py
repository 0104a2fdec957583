"""A domain with autostart is shut off on its host, and the host's disk is saved. The domain is started, and gets an overlay.
The host is switched off, and comes back with that old disk. The domain must not be booted on its base image.
With `control` the host comes back with its disk as it was, and must start the domain.
With `stopped` the domain is shut off before the host is. With `left` it is drained, and shut off on its new host.
With `unreached` no control host answers when the host comes back.
With `drained` it gets no overlay, and runs on its new host. Its disk is then a LUN, so no host sees another's locks.
"""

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
from harness import etcdctl, wait_for
from old_disk import cut_power_and_go_back, go_back, save_disk
from small import A, drain, run, soon
from virt import qemu_processes

AT_HOME = "drained" not in sys.argv


def is_stored_as_running(lab, host):
    """Only an entry of a domain that runs has its group."""
    return b"after" in etcdctl(lab, "get", f"/gangway/rosters/{host}")


def leave_the_base(lab, fleet, domain, overlay):
    overlay_on(domain, overlay)
    publish_label(lab, "db", "after")
    assert works(domain) and top_of(domain) == str(overlay)
    host = A
    wait_for(lambda: is_stored_as_running(lab, host))
    if "left" in sys.argv:
        status, said = drain(lab, "r01")
        assert status == 0, said
        host = lab.vms()["db"]["host"]
        wait_for(lambda: is_stored_as_running(lab, host) and not is_stored_as_running(lab, A))
    if {"left", "stopped"} & set(sys.argv):
        fleet.domain(host, "db").destroy()
        wait_for(lambda: not is_stored_as_running(lab, host))


def return_out_of_reach(lab, fleet):
    fleet.cut_power(A)
    if "control" not in sys.argv:
        go_back(lab, A)
    for host in "control-1", "control-2", "control-3":
        lab.command("strike", "kill", host)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(A)
    lab.command("undo")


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
            leave_the_base(lab, fleet, domain, overlay)
        else:
            status, said = drain(lab, "r01")
            assert status == 0, said
        written = base.stat().st_mtime_ns
        if "unreached" in sys.argv:
            return_out_of_reach(lab, fleet)
        else:
            cut_power_and_go_back(lab, fleet, A)
        fleet.wait_until_live()
        running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
        if AT_HOME:
            reason = "ran on another host last" if "left" in sys.argv else "definition is older"
            is_refused = lambda: any(reason in event["text"] for event in lab.events("db"))
            wait_for(lambda: running() or is_refused() or not fleet.copy(A, "db"))
            tops = [top_of(fleet.domain(host, "db")) for host in running()]
            assert all(works(fleet.domain(host, "db")) for host in running())
            is_written = base.stat().st_mtime_ns != written
            shown = is_written or ("control" in sys.argv and is_refused())
            verdict = f"it runs on {tops}; the base was written: {is_written}"
        else:
            if soon(lambda: len(running()) > 1, 10):
                soon(lambda: len(running()) < 2, 20)  # does Gangway end it?
            writers = {h: works(fleet.domain(h, "db")) for h in running()}
            shown, verdict = (
                len(writers) > 1,
                f"it writes on {writers}; QEMUs {qemu_processes(lab, 'db')}",
            )
        for event in ask(lab, "events")[-4:]:
            print("  event:", event["kind"], event["subject"], event["text"])
        return shown, verdict


run(case)
