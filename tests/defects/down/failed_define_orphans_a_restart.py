"""A host loses power, and its domain is booted on another, whose libvirt cannot write the definition for a moment and so
forgets the domain. There must be one QEMU in the end, which libvirt knows. With `control` nothing is in the way.
"""

# Breaks: H4 H1

import sys

from common import ask
from disk_jobs import disk_xml, publish_label, writer_image
from harness import wait_for
from small import A, B, B2, logged, run, soon
from virt import qemu_processes


def case(lab, fleet):
    volume = (
        "" if "diskless" in sys.argv else disk_xml(writer_image(lab.layout.guests / "base.raw"))
    )
    fleet.start(A, "web", devices=volume)
    fleet.wait_until_listed({"web": A})
    publish_label(lab, "web", "web")
    fleet.wait_until_attended([A])
    drafts = [lab.layout.host(host).libvirt / "etc/qemu/web.xml.new" for host in (B, B2)]
    drafts = [] if "control" in sys.argv else drafts
    for draft in drafts:
        draft.mkdir(parents=True)
    fleet.cut_power(A)
    del fleet.uris[A]
    running = lambda: [h for h, copy in fleet.copies("web").items() if copy.state == "running"]
    wait_for(lambda: "web.xml.new" in fleet.log(B) + fleet.log(B2) or running())
    for draft in drafts:
        draft.rmdir()
    tellers = lambda: [host for host in (B, B2) if "has forgotten it" in fleet.log(host)]
    soon(lambda: running() or tellers(), 45)
    for host in tellers():  # as its log asks
        lab.command("strike", "kill-libvirtd", host)
        lab.command("undo", "kill-libvirtd")
        fleet.wait_for_libvirtd(host)
    soon(running, 45)
    qemus = qemu_processes(lab, "web")
    for host in (B, B2):
        logged(fleet, host, "web.xml.new", "cannot start")
    for event in ask(lab, "events")[-4:]:
        print("  event:", event["kind"], event["subject"], event["text"][:300])
    listed = {key: lab.vms().get("web", {}).get(key) for key in ("host", "state", "note")}
    is_right = len(qemus) == 1 and running() == list(qemus.values())
    return not is_right, f"libvirt has {fleet.copies('web')}; QEMUs {qemus}; {listed}"


run(case)
