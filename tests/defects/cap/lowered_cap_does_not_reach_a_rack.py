"""A rack's cap is lowered with success, and a move goes on at many times that cap for seconds.

The rack is cut off from the coordinator alone. Its leader learns of caps only from the coordinator,
but any control host's ledger confirms its lead, so it goes on granting at the old cap. The request
is answered as soon as the cap is stored, without a word that the rack has not heard of it.

control: nothing is cut off.
"""

# Slow: it takes about 35 s.

import time

from recorded_case import IS_CONTROL, main, need
from recorded_resends import arrived, begin_drain, start_still

CAP = 2 * 10**6
GRACE = 1  # seconds for a lower cap to take hold


def case(rig):
    start_still(rig, "web", "r01-h01", 7000)
    coordinator = rig.status()["coordinator"]
    begin_drain(rig, ["r01"], 12)
    need(rig.soon(60, lambda: arrived(rig)[0] > 500), "pages cross")
    if not IS_CONTROL:
        rig.sever(rig.hosts_in("r01"), [coordinator])
    call = rig.ask("rack-cap", "PUT /v1/racks/r01/cap", dict(cap_bits_per_second=CAP))
    if not call["ok"]:
        return True, f"the request is refused: {call['reply']}"
    time.sleep(15)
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
