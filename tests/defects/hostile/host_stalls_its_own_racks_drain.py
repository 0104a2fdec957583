"""A host asks its own rack's leader for grants, and never releases them. The guest of its
neighbour must still be drained. With `control`, it asks for none.
"""

import sys
import threading
import time

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from hostile import judge, types
from peer import Peer


def hoard(peer):
    ask = types["AskGrant"](to_rack="r02", bytes=1 << 20, urgency="PAUSED").SerializeToString()
    call = 0
    try:
        while True:
            call += 1
            peer.send("AskGrant", ask, call=call)
            peer.listen()  # this also answers pings
            time.sleep(0.001)
    except OSError:
        pass


def main():
    with lab_up(scenario(vms(count=1), hosts=(2, 2)), "--loopback") as lab:
        rack = ["r01-h01", "r01-h02"]
        (hostile,) = set(rack) - {lab.vms()["web-0001"]["host"]}
        logs = {host: lab.layout.host(host).log for host in rack}
        leader = wait_for(lambda: [h for h in rack if "leading the rack" in logs[h].read_text()])[0]
        for _ in range(0 if "control" in sys.argv else 4):
            threading.Thread(target=hoard, args=[Peer(lab, hostile, leader)], daemon=True).start()
        status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=35)
        host = lab.vms()["web-0001"]["host"]
    return host in rack, f"the guest is on {host}; the drain's status is {status}: {said[-200:]}"


judge(main)
