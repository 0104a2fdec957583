"""The control hosts lose power. One of the three comes back with one flipped bit in etcd's
database.

The bit is in a page's header, so that this etcd cannot start. With the argument `control`, none
is flipped.
"""

import sys
import time
from pathlib import Path

from common import PAGE, lab_up
from harness import scenario, vms
from storage_lab import (
    CONTROL,
    black_out_the_store,
    flip,
    main,
    root_of_records,
    store_answers,
    tail,
    within,
)


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        time.sleep(1)
        damaged = black_out_the_store(lab)
        file = Path(lab.hosts()[damaged]["data_dir"], "store/etcd/member/snap/db")
        if "control" not in sys.argv:
            flip(file, root_of_records(file.read_bytes()) * PAGE + 8, 1)  # the page's type
            print(f"flipped one bit on the disk of {damaged}; the other two disks are whole")
        lab.command("undo")
        began = time.monotonic()
        if within(120, lambda: store_answers(lab)):
            return False, f"the store answers after {time.monotonic() - began:.0f} s"
        print("the log of the supervisor that leads the recovery:")
        tail(lab.layout.host("control-1").store_log, 6, "has a log up to")
        print("the log of", damaged)
        tail(lab.layout.host(damaged).store_log, 1, "panic:")
        tail(lab.layout.host(damaged).store_log, 1, "etcd ended")
        told = sum(
            "abandon" in lab.layout.host(name).store_log.read_text()[-20000:] for name in CONTROL
        )
        print("supervisors whose latest lines mention --abandon:", told)
        return (
            True,
            "all supervisors answer and two disks are whole, but after 120 s the store is still down",
        )


main(case)
