"""A destination has synced an image on its mirror, but cannot reach the control hosts to say so.
Meanwhile the mirror comes back with an empty disk, and the drain is cancelled. Then the
destination's report arrives.

With the argument `control`, the drain is not cancelled.
"""

import subprocess
import sys
import time
from pathlib import Path

from common import ask, attempt, json_in, lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for
from storage_lab import CONTROL, main, start_drain, within

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 4))) as lab:
        hosts = lab.hosts()
        leader = next(
            rack["leader"] for rack in ask(lab, "status")["racks"] if rack["name"] == "r02"
        )
        lab.gangway("cordon", leader)  # so that it is neither destination nor mirror
        logs = lambda name: list(Path(hosts[name]["data_dir"], "vault").glob("*.log"))
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "resumed", None)
        draining = start_drain(lab, "r01")
        destination = wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
        others = [name for name in hosts if name.startswith("r02") and name != destination]
        mirror = wait_for(lambda: next(filter(logs, others), None))

        nft = lambda rules: subprocess.run(
            ["ip", "netns", "exec", hosts[destination]["netns"], "nft", "-f", "-"],
            input=rules,
            text=True,
            check=True,
        )
        control = ", ".join(hosts[name]["address"] for name in CONTROL)
        rule = f"ip saddr {hosts[destination]['address']} ip daddr {{ {control} }} drop"
        nft(f"table ip late {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}")
        breakpoints.release(GUEST, "resumed", None)
        time.sleep(2)
        lab.command("strike", "wipe", mirror)
        lab.command("undo")
        wait_for(lambda: Path(hosts[mirror]["log"]).read_text().count("ready, with") == 2)
        time.sleep(3)
        assert lab.vms()[GUEST].get("uncommitted_source")
        if "control" not in sys.argv:
            attempt(lab, "drains", "cancel", timeout=60)
            draining.wait(120)
            time.sleep(3)
        nft("delete table ip late")
        wait_for(lambda: not lab.vms()[GUEST].get("uncommitted_source"))
        print(
            "the move is",
            [
                move["outcome"]
                for move in json_in(attempt(lab, "drains", "report", "--json")[1])["moves"]
            ],
        )

        on_disk = lambda: [host for host in lab.vms()[GUEST]["image_hosts"] if logs(host)]
        if within(180, lambda: len(on_disk()) == 2):  # a host is said to ask every minute
            return False, f"two hosts have the image: {on_disk()}"
        print(
            "180 s later Gangway lists",
            lab.vms()[GUEST]["image_hosts"],
            ask(lab, "status")["images"],
        )
        print("but only these have a file:", on_disk())
        return (
            True,
            "a committed image has one replica, Gangway says two, and nothing looks at it again",
        )


main(case)
