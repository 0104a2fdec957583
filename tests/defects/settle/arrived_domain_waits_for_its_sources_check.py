"""A guest with local disks stops at its destination, while its source still reads its old disks. It cannot be
started until that has ended.

Control: the source has enough CPU, and so has ended by then.
"""

# Breaks: Q3
# Slow: it copies and reads 1 GiB.

import contextlib

import libvirt
from disks_lab import hand_over_and_starve_the_source, run_with_disks
from local_files import DESTINATION
from small import soon


def case(lab, fleet):
    db = hand_over_and_starve_the_source(lab, fleet, DESTINATION)
    fleet.change(DESTINATION)
    db.destroy()

    def starts():
        with contextlib.suppress(libvirt.libvirtError):
            return db.create() == 0

    has_started = soon(starts, 15)
    return not has_started, f"within 15 s it has {'' if has_started else 'not '}started"


run_with_disks(case)
