"""With no drain open, a rack's leader asks a neighbour for a sample of every page of its guest. A
sample is a part of a page's digest, so the leader could test any guess. This asks in the
coordinator's name, which the leader relays.
"""

from common import ask, lab_up
from harness import scenario, vms, wait_for
from hostile import judge, within
from peer import Peer
from test_hostile_peers import STILL


def main():
    with lab_up(scenario(vms(count=1, memory="1MiB", **STILL), hosts=(2, 1)), "--loopback") as lab:
        leaders = lambda: [r["leader"] for r in ask(lab, "rack", "list") if r["name"] == "r01"]
        peer = Peer(lab, "control-1", wait_for(lambda: leaders()[0]))

        def samples():
            reply, _ = peer.call("Survey", "SurveyReply", one_in=1, guests=["web-0001"])
            return sum(len(guest.samples) for guest in reply.guests)

        told = within(3, samples)  # its host may not have hashed it yet
    return told, f"the leader was given {told or 0} samples"


judge(main)
