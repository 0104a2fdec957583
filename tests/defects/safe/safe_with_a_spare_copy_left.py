"""A rack is called safe to switch off while the source's paused copy of a committed move lives.

The source is cut off while the guest resumes at its destination. The move commits without it.
"""

# Open: "safe" goes by the ledger, which drops the source at the commit.
# Breaks: E1

import sys
from pathlib import Path

from common import ask, lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for

GUEST = "web-0001"


def is_alive(pid):
    try:
        return GUEST.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        source, holds = lab.log(GUEST)[0], Breakpoints(lab.layout)
        holds.set(GUEST, "resumed", "test")
        drain = lab.start_drain("r01")
        wait_for(lambda: holds.caught_on(GUEST, "resumed"))
        if "control" not in sys.argv:
            lab.command("strike", "partition", source["host"])
        holds.release(GUEST, "resumed", "test")
        status = drain.wait(200)
        try:
            is_left = not wait_for(lambda: not is_alive(source["pid"]), 10)
        except Exception:
            is_left = True
        is_safe = ask(lab, "drains", "list")[-1]["safe_to_switch_off"]
        print(f"the drain's status is {status}; safe: {is_safe}; a paused copy is left: {is_left}")
        lab.command("strike", "power-loss", source["host"])
        vm = ask(lab, "vm", "list")[0]
        print(f"after switching off: {vm['state']} on {vm['host']}, image on {vm['image_hosts']}")
    print("DEFECT: safe, with a paused copy" if is_safe and is_left else "OK")
    return int(is_safe and is_left)


try:
    status = main()
except Exception as error:
    print(f"could not set the case up: {error!r}")
    status = 2
sys.exit(status)
