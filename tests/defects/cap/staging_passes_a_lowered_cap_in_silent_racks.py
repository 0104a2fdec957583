"""`set-cap` succeeds, and a staging goes on at several times the new cap for seconds afterwards.

Both of its racks are cut off from the coordinator alone. docs/cap.md says that the request then
waits until a silent rack "has been given up on, which ends its moves". That does not end a
staging's passes, which have no record: `Passes::result_of()` only notes that they have failed.
Only a `SyncRack` stops a pass, and the other control hosts go on confirming both leaders. So these
grant at the old cap until another coordinator takes over.

control: it is a drain, and not a staging.
"""

# Slow: it takes about 40 s.

import time

from recorded_case import IS_CONTROL, main, need
from recorded_resends import arrived, start_still

CAP = 2 * 10**6
GRACE = 1  # seconds for a lower cap to take hold


def case(rig):
    start_still(rig, "web", "r01-h01", 7000)
    coordinator = rig.status()["coordinator"]
    route = "POST /v1/drains" if IS_CONTROL else "POST /v1/stagings"
    id = rig.ask("begin", route, dict(places=["r01"], cap_bits_per_second=5 * CAP))["reply"]["id"]
    need(rig.soon(60, lambda: arrived(rig)[0] > 300), "pages cross")
    rig.sever(rig.hosts_in("r01", "r02"), [coordinator])
    body = dict(action="SET_CAP", cap_bits_per_second=CAP)
    call = rig.ask("steer", f"PATCH /v1/drains/{id}", body)
    if not call["ok"]:
        return True, f"the request is refused: {call['reply']}"
    time.sleep(12)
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
