"""A repeated `stage` lowers its cap with success, and the pages go on crossing at the old one.

The racks are cut off from the coordinator for four seconds, which is too short for it to give up on
them. `set-cap` would wait for their leaders (`RackLinks::await_caps()`). But `StagingApi::start()`
changes the same cap, and answers as soon as it is stored.

control: the cap is lowered as `drains set-cap` does it.
"""

# Slow: it takes about 30 s.

import time

from recorded_case import IS_CONTROL, main, need
from recorded_resends import arrived, start_still

CAP = 2 * 10**6
GRACE = 1  # seconds for a lower cap to take hold


def case(rig):
    def stage(cap):
        return rig.ask("stage", "POST /v1/stagings", dict(places=["r01"], cap_bits_per_second=cap))

    start_still(rig, "web", "r01-h01", 7000)
    coordinator = rig.status()["coordinator"]
    id = stage(5 * CAP)["reply"]["id"]
    need(rig.soon(60, lambda: arrived(rig)[0] > 300), "pages cross")
    mend = rig.sever(rig.hosts_in("r01", "r02"), [coordinator])
    rig.thread(lambda: time.sleep(4) or mend())
    if IS_CONTROL:
        body = dict(action="SET_CAP", cap_bits_per_second=CAP)
        call = rig.ask("steer", f"PATCH /v1/drains/{id}", body)
    else:
        call = stage(CAP)
    if not call["ok"]:
        return True, f"the request is refused: {call['reply']}"
    time.sleep(8)
    rig.save(rig.folder / "record.gz")
    seconds = [(at - call["end"], 8 * sent / CAP) for at, sent in rig.r["uplinks"]["r01 out"]]
    over = [(at, share) for at, share in seconds if at > GRACE and share > 1]
    if not over:
        return True, "no later second was over the new cap"
    return False, (
        f"until {over[-1][0]:.1f} s after the reply, r01 sent up to "
        f"{max(share for _, share in over):.1f} times its cap"
    )


main(case)
