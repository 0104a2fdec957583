"""A full rack has 32 hosts and 640 guests. A cap of 2 Mbps cannot be kept there, and must be refused.
The lowest that is accepted must hold: while the leader is idle and all hosts ask for their records,
in a drain, through stalls of the store, and while the rack has no leader.
"""

import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from steps import STILL, judge
from uplinks import peaks, show_peaks

CAP = 7e6


def case():
    document = scenario(
        vms("earlier", count=640, rack="r03", memory="16KiB", **STILL),
        vms("long", count=8, memory="8MiB", **STILL),
        hosts=(2, 32, 8),
        cap="400Mbps",
    )
    with lab_up(document) as lab:
        lab.gangway("drain", "r03", "--to", "r02", "--max-pause", "60s")
        worst = {}

        def measure(name, work, seconds):
            begin = time.monotonic_ns()
            work()
            time.sleep(seconds)
            found = peaks(lab, begin)
            print(f"{name}:", show_peaks(found, CAP), flush=True)
            worst[name] = max(found.values()) / CAP

        def strike(*fault):
            lab.command("strike", *fault)
            time.sleep(5)
            lab.command("undo")

        lab.gangway("rack", "set-cap", "r02", "7Mbps")
        doomed = {vm["host"]: name for name, vm in lab.vms().items() if vm["rack"] == "r02"}
        time.sleep(6)  # the leader's confirmation lapses. A prune would first have it confirmed
        measure("idle", lambda: lab.gangway("vm", "delete", *doomed.values()), 7)

        drain = "drain", "r01", "--to", "r02", "--max-pause", "60s", "--detach", "--cap"
        measure("drain", lambda: lab.gangway(*drain, "7Mbps"), 8)
        for number in (1, 2):
            measure(f"stall {number}", lambda: strike("pause", "store-quorum"), 8)
        leaders = lambda: {rack["name"]: rack["leader"] for rack in ask(lab, "rack", "list")}
        leader = wait_for(lambda: leaders()["r02"])
        measure("no leader", lambda: strike("pause", leader), 6)
        assert ask(lab, "drains", "list")[-1]["state"] == "RUNNING"

        too_low = [
            attempt(lab, *command, "2Mbps")
            for command in (("rack", "set-cap", "r02"), ("drains", "set-cap"), drain)
        ]
        print(*too_low, sep="\n")
        refused = all(status == 2 and "least is 7 Mbps" in text for status, text in too_low)
        name = max(worst, key=worst.get)
        return worst[name] > 1 or not refused, (
            f"the fullest second had {worst[name]:.2f} times the cap ({name}); "
            f"a cap of 2 Mbps was {'refused' if refused else 'accepted'}"
        )


judge(case)
