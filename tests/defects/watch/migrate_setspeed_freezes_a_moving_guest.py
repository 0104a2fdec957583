"""An administrator gives `virsh migrate-setspeed` for a domain in the last rounds of its move, to hurry
it. The guest then stands still for 20 s, although the drain allows 3 s. No fault of its host is needed.

QEMU 7.2 is parked by its rate limit, which that command lifts. `Parking::unpark()` then reads enough
for QEMU to stop the guest and begin its save, and calls the monitor while nobody reads the stream.
With `control` no command is given."""

# Slow: its command must come after QEMU is parked, which nothing shows

import os
import time

from rounds_lab import CONTROL, streamed

from harness import wait_for
from small import A, B, held_at, patient, run, with_breakpoints
from tiny import moves

LIMIT = 3
os.environ.pop("GANGWAY_LAB_OVERLAY", None)


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "stopping") as arrive:
        drain = lab.start_drain("r01", max_pause=f"{LIMIT}s")
        arrive()
        lab.command("strike", "pause", B)  # so the last rounds last, as a large guest's do
    wait_for(lambda: streamed(domain))
    time.sleep(1)  # QEMU is parked after 0.1 s
    if not CONTROL:
        domain.migrateSetMaxSpeed(1000)
        domain.migrateSetMaxDowntime(500)  # without this, it shows in about half of the runs
    time.sleep(1)
    lab.command("undo", "pause")
    print("the drain:", drain.wait(170))
    for move in moves(lab):
        print(move["outcome"], move["reason"])
    log = [line for line in lab.log("web") if line["event"] in ("pause", "resume")]
    longest = max(
        (resume["monotonic_ns"] - pause["monotonic_ns"]) / 1e9
        for pause, resume in zip(log, log[1:])
        if pause["event"] == "pause"
    )
    return longest > 2 * LIMIT, f"the guest stood still for {longest:.1f} s; {LIMIT} s were allowed"


run(case, hosts=(1, 1))
