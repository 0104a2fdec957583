"""A drain is paused, and moves nothing. A host of its rack loses power. Its guests are restored in
another rack, at the paused drain's cap, although the rack allows far more. Usage: [control].
The control cancels the drain instead of pausing it.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import ask, lab_up
from harness import scenario, vms, wait_for


def main():
    guests = vms(count=6, memory="8MiB", dirty="0kB/s", zero=0, pools={}, compress=1.0)
    with lab_up(scenario(guests, hosts=(1, 2, 2), cap="400Mbps")) as lab:
        lab.gangway("drain", "r01", "--to", "r02", "--max-pause", "60s", "--cap", "400Mbps")
        ask(lab, "drain", "r02", "--to", "r03", "--max-pause", "60s", "--cap", "2Mbps", "--detach")
        lab.gangway("drains", "cancel" if "control" in sys.argv else "pause")
        wait_for(lambda: not any(vm["destination"] for vm in lab.vms().values()), 30)
        hosts = [vm["host"] for vm in lab.vms().values()]
        victim = max(set(hosts), key=hosts.count)
        lost = [name for name, vm in lab.vms().items() if vm["host"] == victim]
        lab.command("strike", "power-loss", victim)
        began = time.monotonic()
        down = lambda: {
            name: (vm["host"], vm["state"])
            for name, vm in lab.vms().items()
            if name in lost and (vm["host"] == victim or vm["state"] != "running")
        }
        while down() and time.monotonic() < began + 60:
            time.sleep(0.5)
        left = down()
        print(
            f"{time.monotonic() - began:.0f} s after {victim} lost power, {len(left)} of its {len(lost)} guests are down:",
            left,
        )
        if not left:
            print("OK: they were restored in time")
            return 0
        lab.gangway("drains", "set-cap", "400Mbps")
        began = time.monotonic()
        wait_for(lambda: not down(), 60)
        print(f"with the paused drain's cap raised, all ran after {time.monotonic() - began:.0f} s")
        print("DEFECT: the cap of a drain that moves nothing kept lost guests down")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
