"""The loss of one host hides a drain's resends, and the report calls its count exact.

Two racks are staged, and the pages that their guests share come from r02. The destination loses its
disk. A drain of r01 alone adopts the staging, sends those pages again, and lasts over five minutes.
That drain is announced only to the racks that it uses (`DrainState`), so `SentLog` on r02 takes it
for closed, and forgets what it has sent. It still answers, with an empty list, and
`are_passes_known()` lets the repeats of r01's guest stand in for the forgotten passes.

control: the drain lasts only seconds.
"""

# Slow: it takes six minutes.

import time

from recorded_case import IS_CONTROL, main, need
from recorded_resends import begin_drain, judge, live, start_still, steer


def case(rig):
    start_still(rig, "web", "r01-h01", 1000, shared=900)
    start_still(rig, "db", "r02-h01", 1000, shared=900)
    for racks in (["r02"], ["r01", "r02"], ["r01", "r02"]):
        call = rig.cli("stage", "stage", *racks, "--cap", "100Mbps", "--to", "r03")
        need(call["status"] == 0, call["said"])
    mend = rig.strike("wipe", "r03-h01")
    need(rig.soon(30, lambda: "r03-h01" not in live(rig)), "r03-h01 is missed")
    mend()
    need(rig.soon(60, rig.is_healthy), "r03-h01 returns")
    id = begin_drain(rig, ["r01"], 10, to=["r03"])
    steer(rig, "pause", id)
    time.sleep(1 if IS_CONTROL else 335)
    steer(rig, "resume", id)
    return judge(rig, id)


main(case, racks=(1, 1, 1))
