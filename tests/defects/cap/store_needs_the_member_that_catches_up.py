"""A member of the store catches up slowly, under its rack's cap, and then a second member is
cut off. The majority now needs the first, so its limit must end: guests may be paused for a write.
"""

import subprocess
import time

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from steps import STILL, coordinator, edit_config, judge
from storage_lab import etcdctl

BALLAST = 20  # megabytes, which take 70 s at that cap


def received(lab, name):
    command = ["ip", "netns", "exec", lab.hosts()[name]["netns"], "cat", "/proc/net/dev"]
    return int(subprocess.check_output(command, text=True).split("uplink:")[1].split()[0])


def case():
    guests = vms(count=1, memory="16KiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 1), cap="400Mbps")) as lab:
        controls = {name for name, host in lab.hosts().items() if not host["rack"]}
        behind, second = sorted(controls - {coordinator(lab)})
        edit_config(lab, behind, lambda config: config.update(rack="r01"))
        lab.command("strike", "kill", behind)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
        lab.gangway("rack", "set-cap", "r01", "9Mbps")
        lab.command("strike", "partition", behind)
        lab.gangway("cordon", "r02")
        for _ in range(BALLAST * 10):
            etcdctl(lab, second, "put", "~ballast", "x" * 100_000)
        before = received(lab, behind)
        lab.command("undo")
        wait_for(lambda: received(lab, behind) > before + 1e6)
        slow = received(lab, behind) - before < BALLAST * 1e6 / 2
        lab.command("strike", "partition", second)
        began = time.monotonic()
        wait_for(lambda: attempt(lab, "uncordon", "r02")[0] == 0, 200)
        waited = time.monotonic() - began
        return (
            not slow or waited > 30,
            f"the member was slowed: {slow}; a write waited {waited:.1f} s",
        )


judge(case)
