"""One control host's disk is full for a while. Meanwhile another comes back with an empty disk.
Then the first is freed.

Only one of three disks was lost. With the argument `control`, the first host is off instead of
full.
"""

import sys
import time
from pathlib import Path

from common import lab_up
from harness import scenario, vms
from storage_lab import CONTROL, etcdctl, main, store_answers, tail, within


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        kept, wiped, full = CONTROL
        log = lab.layout.host(full).store_log
        wal = lambda: list(
            Path(lab.hosts()[full]["data_dir"], "store/etcd/member/wal").glob("*.wal")
        )
        assert wal()
        if "control" in sys.argv:
            lab.command("strike", "power-loss", full)
        else:
            lab.command("strike", "disk-full", full)
            for n in range(20):  # so that its etcd needs a new block soon
                etcdctl(lab, kept, "put", f"~filler/{n}", "x" * 20000)
            assert within(120, lambda: "etcd ended" in log.read_text()), "its etcd did not notice"
            within(15, lambda: not wal())
            time.sleep(3)
            print(
                f"{full}: rejoins tried: {log.read_text().count('rejoining the store')}; files of its log: {len(wal())}"
            )
        lab.command("strike", "wipe", wiped)
        lab.command("undo")
        if within(120, lambda: store_answers(lab)):
            return False, "the store came back by itself"
        tail(lab.layout.host(kept).store_log, 1)
        return (
            True,
            "the supervisor threw a sound log away, so one lost disk stops the store until an administrator acts",
        )


main(case)
