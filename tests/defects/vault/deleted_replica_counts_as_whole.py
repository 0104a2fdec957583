"""A replica's file is removed while its daemon runs. With the argument `control`, it is cut to
nothing instead.
"""

import os
import sys
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms
from storage_lab import drain, main, within

GUEST = "web-0001"


def size_of(log):
    try:
        return log.stat().st_size
    except FileNotFoundError:  # its daemon has just deleted it
        return 0


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 3))) as lab:
        drain(lab, "r01")
        vm = lambda: lab.vms()[GUEST]
        owner = vm()["host"]
        other = next(host for host in vm()["image_hosts"] if host != owner)
        logs = lambda host: list(Path(lab.hosts()[host]["data_dir"], "vault").glob("*.log"))
        on_disk = lambda: [
            h for h in vm()["image_hosts"] if any(size_of(log) > 1e6 for log in logs(h))
        ]
        time.sleep(5)  # the garbage has been collected
        assert len(on_disk()) == 2
        for log in logs(other):
            os.truncate(log, 0) if "control" in sys.argv else log.unlink()

        if within(120, lambda: len(on_disk()) == 2):  # a pass of the scrubber begins every 3 s
            return False, f"the replica was made again: {on_disk()}"
        print("120 s later Gangway lists", vm()["image_hosts"], ask(lab, "status")["images"])
        print("but only these have a file:", on_disk())
        lab.command("strike", "power-loss", "r02")
        lab.command("strike", "wipe", owner)
        lab.command("undo")
        within(120, lambda: vm()["state"] == "failed")
        print(
            f"the rack loses power, and {owner} its disk: the guest is {vm()['state']}: {vm().get('last_error')}"
        )
        return True, "a replica that is on no disk counts as whole, and is never made again"


main(case)
