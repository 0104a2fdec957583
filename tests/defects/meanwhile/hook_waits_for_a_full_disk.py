"""A domain is stopped during its move, while its host's /etc/libvirt is full. Its `after_move` hook must run.
With `control` that disk has room.
"""

# Breaks: H7

import sys

from last_rounds import destroy_in_its_move, restart_crashed_libvirtd
from small import A, in_last_rounds, patient, run, soon, with_breakpoints
from small_etc import fill, small_etc


def case(lab, fleet):
    records, script = lab.folder / "records", lab.folder / "after"
    script.write_text(f'#!/bin/sh\necho "$GANGWAY_OUTCOME $GANGWAY_HOST" >> {records}\n')
    script.chmod(0o755)
    records.touch()
    fleet.configure([A], "hooks", after_move=[str(script)])
    patient(lab, fleet)
    with small_etc(lab, fleet, [A]) as (filler,):
        with_breakpoints(lab, "web")
        domain = fleet.start(A, "web")
        fleet.wait_until_listed({"web": A})
        with in_last_rounds(lab, fleet, "web", "r01"):
            if "control" not in sys.argv:
                fill(filler)
            destroy_in_its_move(domain)
        told = soon(lambda: restart_crashed_libvirtd(fleet) or records.read_text(), 120)
        return (told or "").split() != ["stopped"], f"the hook was told {told!r}"


run(case)
