"""A domain is booted on another host, whose libvirt cannot write the definition for a moment, and so forgets the
domain. It must then run with nobody's help. With `control` nothing is in the way."""

# Open: only a restart of libvirtd finds its paused QEMU again, and that is left to an operator.
# Breaks: H4

import sys

from disk_jobs import publish_label
from harness import wait_for
from small import A, B, B2, run, soon


def case(lab, fleet):
    fleet.start(A, "web")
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
    hosts = soon(running, 15)
    return not hosts, f"it runs on {hosts}: {lab.vms().get('web', {}).get('note')}"


run(case)
