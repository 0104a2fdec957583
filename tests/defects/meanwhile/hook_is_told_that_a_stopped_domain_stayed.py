"""Domains are stopped with `virsh destroy` while they move. Their `after_move` hook must be told `stopped`,
and not that they have `stayed` on this host. With `control` the drain is cancelled, and they do stay.
"""

# Breaks: H7

import sys

from harness import wait_for
from last_rounds import destroy_in_its_move, restart_crashed_libvirtd
from small import A, in_last_rounds, patient, run, with_breakpoints

STOPS = "control" not in sys.argv


def case(lab, fleet):
    records, script = lab.folder / "records", lab.folder / "after"
    script.write_text(f'#!/bin/sh\necho "$GANGWAY_OUTCOME $GANGWAY_HOST" >> {records}\n')
    script.chmod(0o755)
    records.touch()
    fleet.configure([A], "hooks", after_move=[str(script)])
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with in_last_rounds(lab, fleet, "web", "r01") as drain:
        earlier = len(records.read_text())
        destroy_in_its_move(domain) if STOPS else lab.gangway("drains", "cancel")
    wait_for(lambda: restart_crashed_libvirtd(fleet) or drain.poll() is not None, 150)
    told = wait_for(lambda: records.read_text()[earlier:]).split()
    return told != (["stopped"] if STOPS else ["stayed", A]), f"the hook was told {told}"


run(case)
