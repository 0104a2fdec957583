"""A host may have 2,048 records, "so what one host can put into the store is bounded". But a
domain that it reports dead is given to another host, fails to start there, and no longer
counts. Nothing removes such records, and each keeps 32 KB. The script stops at 2,400 of them,
or after 150 s.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import PAGE
from hostile import HOSTILE, HostileHost, connect, judge, libvirt_lab, new_uuid
from peer import Refusal

LANES, EACH, SECONDS, LIMIT = 6, 400, 150, 2048


def main():
    with libvirt_lab() as (lab, fleet):
        hostile, began = HostileHost(lab), time.monotonic()

        def plant_many(lane):
            own = HostileHost.__new__(HostileHost)
            own.__dict__ = hostile.__dict__ | {
                "ledger": connect(lab, HOSTILE, f"control-{1 + lane % 3}")
            }
            for number in range(EACH):
                if time.monotonic() < began + SECONDS:
                    with contextlib.suppress(Refusal):
                        own.report(
                            own.take_up(
                                f"junk-{lane}-{number}",
                                new_uuid(),
                                os.urandom(16000).hex(),
                                memory=PAGE,
                            ),
                            "DIED",
                        )

        with ThreadPoolExecutor(LANES) as threads:
            list(threads.map(plant_many, range(LANES)))
        took = time.monotonic() - began
        time.sleep(5)
        guests = lab.vms().values()
        others = sum(vm["host"] != HOSTILE for vm in guests)
        print(
            f"{others} of them are other hosts' now. At this rate the store's 8 GiB last {2**33 / max(others, 1) / 32e3 * took / 3600:.1f} hours"
        )
        return (
            len(guests) > LIMIT,
            f"one host has made {len(guests)} lasting records in {took:.0f} s",
        )


judge(main)
