"""One of an image's two holders is lost. A third host leads their rack, and tells the coordinator that
it has only the other holder. The fourth host must get a replica. With `control`, it tells the truth.
"""

# Slow: it waits 12 s for the leader to be deposed.

import sys

from common import lab_up
from harness import scenario, vms
from hostile import judge, within
from test_hostile_peers import HostileLeader


def main():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 4)), "--loopback") as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        holders = lambda: set(lab.vms()["web-0001"]["image_hosts"])
        owner = lab.vms()["web-0001"]["host"]
        (mirror,) = holders() - {owner}
        hostile, spare = sorted({f"r02-h0{n}" for n in range(1, 5)} - holders())
        leader = HostileLeader(lab, hostile, live=[owner, mirror, spare])
        lab.command("strike", "kill", mirror)
        leader.live = [owner, spare] if "control" in sys.argv else [owner]
        is_repaired = within(60, lambda: spare in holders())
        return not is_repaired, f"{mirror} is lost, and the image is on {sorted(holders())}"


judge(main)
