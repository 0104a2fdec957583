"""A guest's second move cannot commit, since its new rack has one live host. A disk with its
committed image is then lost.

With the argument `control`, there is no second move.
"""

import sys

from common import ask, lab_up
from gangway_lab.breakpoints import Breakpoints
from handover_lab import run, start_drain, within
from harness import scenario, vms, wait_for

GUEST = "web-0001"


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 3, 2))) as lab:
        start_drain(lab, "r01", "--to", "r02").wait(120)
        vm = lab.vms()[GUEST]
        [holder] = [host for host in vm["image_hosts"] if host != vm["host"]]
        if "control" not in sys.argv:
            breakpoints = Breakpoints(lab.layout)
            breakpoints.set(GUEST, "resumed", None)
            start_drain(lab, vm["host"], "--to", "r03")
            wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
            lab.command(
                "strike", "power-loss", *{"r03-h01", "r03-h02"} - {lab.log(GUEST)[-1]["host"]}
            )
            breakpoints.release(GUEST, "resumed", None)
        lab.command("strike", "wipe", holder)
        rebuilt = within(
            120, lambda: len(set(lab.vms()[GUEST]["image_hosts"]) - {holder}) >= 2, 0.5
        )
        vm = lab.vms()[GUEST]
        print(
            f"after {holder} lost its disk:",
            {key: vm[key] for key in ("host", "uncommitted_source", "image_hosts")},
        )
        print("status counts:", ask(lab, "status")["images"])
        if not rebuilt:
            return (
                True,
                "the committed image has had one replica for 120 s, while a host of its rack could take another",
            )
        return False, "the replica was rebuilt"


run(main)
