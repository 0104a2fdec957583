"""A destination's libvirt cannot write the definition of a domain that arrives, although the disk has room, and so
forgets that domain. Gangway must not define a second one, and the move must end once libvirtd has been restarted.
With `control` nothing is in the way of that file."""

# Breaks: H3 H1 A5

import sys

from harness import wait_for
from small import A, B, B2, end_of, run, start_drain
from virt import qemu_processes


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    drafts = [lab.layout.host(host).libvirt / "etc/qemu/web.xml.new" for host in (B, B2)]
    for draft in drafts if "control" not in sys.argv else ():
        draft.mkdir(parents=True)
    drain = start_drain(lab, "r01")
    has_ended = lambda: drain.poll() is not None
    logs = lambda: fleet.log(B) + fleet.log(B2)
    wait_for(lambda: has_ended() or "web.xml.new" in logs() or "has forgotten it" in logs())
    for draft in drafts if "control" not in sys.argv else ():
        draft.rmdir()
    tellers = lambda: [host for host in (B, B2) if "has forgotten it" in fleet.log(host)]
    wait_for(lambda: has_ended() or tellers())
    for host in tellers():
        lab.command("strike", "kill-libvirtd", host)
        lab.command("undo")
        fleet.wait_for_libvirtd(host)
    status = end_of(lab, drain)
    copies, qemus = fleet.copies("web"), qemu_processes(lab, "web")
    active = [host for host, copy in copies.items() if copy.state == "running"]
    is_right = len(active) == 1 and active == list(qemus.values()) and drain.returncode == 0
    return not is_right, f"libvirt has {copies}; QEMUs {qemus}; the drain: {status}"


run(case)
