"""The disk of one member of the store hangs. Another control host runs guests too, and is drained.
With `leader` the disk is that of etcd's leader. With `control` that member is switched off
instead, and the drain is rightly refused.
"""

import contextlib
import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, frozen, guests_host_on, judge, last_line, within
from storage_lab import store_leader


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(1, 2))) as lab:
        leader = wait_for(lambda: store_leader(lab))
        hung = leader if "leader" in sys.argv else next(name for name in CONTROL if name != leader)
        drained = next(name for name in CONTROL if name != hung)
        with guests_host_on(lab, drained) as daemon, contextlib.ExitStack() as stack:
            if WITH_TRIGGER:
                stack.enter_context(frozen(lab.hosts()[hung]["data_dir"]))
            else:
                lab.command("strike", "power-loss", hung)
            time.sleep(20)
            members = ask(lab, "status")["store"]
            print(
                f"20 s after {hung} failed:",
                [
                    (
                        each["name"],
                        "healthy" if each["healthy"] else "down",
                        "leader" * each["leader"],
                    )
                    for each in members
                ],
            )
            status, line = last_line(lab, "drain", "c1")
            print(f"drain of {drained}'s machine:", status, line)
            if status != 0:
                return False, "the machine is not called safe"
            daemon.kill()
            lab.command("strike", "power-loss", drained)
            serves = within(30, lambda: attempt(lab, "--timeout", "5s", "vm", "list")[0] == 0)
            print("after switching it off:", last_line(lab, "--timeout", "5s", "vm", "list"))
            return (
                not serves,
                f"it was called safe, and without it the store {'serves' if serves else 'is down'}",
            )


judge(case)
