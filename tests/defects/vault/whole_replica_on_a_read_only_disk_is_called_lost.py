"""A rack loses power. The guest's host comes back with an empty disk. The other holder's disk is
whole, but is mounted read-only, as after an error in its file system. With the argument
`control`, it is writable.
"""

import subprocess
import sys

from common import lab_up
from harness import scenario, vms
from storage_lab import drain, main, tail, within

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 3))) as lab:
        drain(lab, "r01")
        vm = lambda: lab.vms()[GUEST]
        owner = vm()["host"]
        other = next(host for host in vm()["image_hosts"] if host != owner)
        lines = len(lab.log(GUEST))
        lab.command("strike", "power-loss", "r02")
        lab.command("strike", "wipe", owner)
        if "control" not in sys.argv:
            subprocess.run(
                ["mount", "-o", "remount,ro", lab.hosts()[other]["data_dir"]], check=True
            )
        lab.command("undo")
        if within(120, lambda: len(lab.log(GUEST)) > lines):
            return False, f"the guest runs again: {lab.log(GUEST)[-1]['event']}"
        print(
            f"120 s later the guest is {vm()['state']}: {vm().get('last_error')}; replicas: {vm()['image_hosts']}"
        )
        tail(lab.hosts()[other]["log"], 1, "maintaining")

        lab.command("strike", "kill", other)
        subprocess.run(["mount", "-o", "remount,rw", lab.hosts()[other]["data_dir"]], check=True)
        lab.command("undo")
        within(120, lambda: len(lab.log(GUEST)) > lines)
        print(f"with that disk writable again: {vm()['state']}, replicas on {vm()['image_hosts']}")
        return (
            True,
            "Gangway said that the image is lost, though one replica was whole and readable",
        )


main(case)
