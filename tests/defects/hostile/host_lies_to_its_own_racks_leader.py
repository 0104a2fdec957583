"""A host tells its own rack's leader of bytes that it has never sent. The guest of its neighbour
must still be drained. With `control`, it tells of none.
"""

# Open: a host can stall its own rack's drain by what it reports as sent

import contextlib
import sys
import threading
import time

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from hostile import judge
from peer import Peer


def lie(peer):
    with contextlib.suppress(OSError):
        while True:
            peer.call("ReleaseGrant", extra=0 if "control" in sys.argv else 1 << 30)
            time.sleep(0.1)


def main():
    with lab_up(scenario(vms(count=1), hosts=(2, 2)), "--loopback") as lab:
        rack = ["r01-h01", "r01-h02"]
        (hostile,) = set(rack) - {lab.vms()["web-0001"]["host"]}
        logs = {host: lab.layout.host(host).log for host in rack}
        leader = wait_for(lambda: [h for h in rack if "leading the rack" in logs[h].read_text()])[0]
        threading.Thread(target=lie, args=[Peer(lab, hostile, leader)], daemon=True).start()
        status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=35)
        host = lab.vms()["web-0001"]["host"]
    return host in rack, f"the guest is on {host}; the drain's status is {status}: {said[-200:]}"


judge(main)
