"""The store loses its majority while a guest is throttled. No page can cross, and nobody can
cancel the drain.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from gangway_lab.layout import read_lines
from handover_lab import NotSetUp, run, start_drain, within
from harness import scenario, vms

GUEST, FAULT = "web-0001", 90


def main():
    guest = vms(
        count=1, memory="48MiB", dirty="100MB/s", hot=0.5, compress=1.0, writes={"fresh": 1.0}
    )
    with lab_up(scenario(guest, hosts=(1, 2), cap="80Mbps")) as lab:
        held = lambda: [
            0,
            *(
                line["share"]
                for line in read_lines(lab.layout.guest_side_log(GUEST))
                if line["event"] == "held"
            ),
        ][-1]
        arrived = lambda: sum(
            file.stat().st_size for file in lab.layout.hosts.glob("r02*/arrivals")
        )
        start_drain(lab, "r01", max_pause="300ms")
        if not within(120, lambda: held() > 0.5, 0.01):
            raise NotSetUp("the guest was never throttled")
        lab.command("strike", "pause", "store-quorum")
        time.sleep(10)
        before, shares = arrived(), []
        for _ in range(FAULT // 10 - 1):
            time.sleep(10)
            shares.append(round(held(), 2))
        crossed = arrived() - before
        lab.command("undo")
        print(
            f"the share of its time for which it was held, every 10 s: {shares}; pages arrived meanwhile: {crossed > 0}"
        )
        if crossed:
            raise NotSetUp("pages still crossed")
        if min(shares) > 0.5:
            return (
                True,
                f"the guest lost {min(shares):.0%} of its time for {FAULT} s, while its move sent nothing",
            )
        return False, "the throttle was lifted"


run(main)
