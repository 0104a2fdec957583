"""A destination's libvirt cannot write the definition of a domain that arrives, and so forgets that domain. Once the
file can be written, the move must end with nobody's help. With `control` nothing is in the way of that file."""

# Open: only a restart of libvirtd finds the domain again, and that is left to an operator.
# Breaks: H3 H1

import sys

from harness import wait_for
from small import A, B, B2, run, soon, start_drain


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    drafts = [lab.layout.host(host).libvirt / "etc/qemu/web.xml.new" for host in (B, B2)]
    drafts = [] if "control" in sys.argv else drafts
    for draft in drafts:
        draft.mkdir(parents=True)
    drain = start_drain(lab, "r01")
    logs = lambda: fleet.log(B) + fleet.log(B2)
    wait_for(lambda: drain.poll() is not None or "has forgotten it" in logs())
    for draft in drafts:
        draft.rmdir()
    is_right = soon(lambda: drain.poll() == 0, 15)
    return not is_right, f"libvirt has {fleet.copies('web')}; the drain: {drain.poll()}"


run(case)
