"""One hostile host lists the fingerprints of a neighbour's guest. Another, which is drained into that
rack, offers them as its own guest's. The destination must not fill that guest with the neighbour's pages.

With the argument `control`, the second host must guess the fingerprints.
"""

import random
import socket
import sys
import traceback

from common import ask, lab_up
from harness import scenario, vms, wait_for
from hostile_source import Source
from peer import Peer, Refusal, message_types
from test_hostile_peers import STILL, all_listed_by


def fingerprints_at(lab, victim, asker, gang):
    """None while the two hosts have different views of their rack."""
    peer = Peer(lab, asker.name, victim)
    try:
        return list(all_listed_by(peer, gang, asker.member.heard["RackView"]).resident)
    except Refusal as refusal:
        if "another view" not in str(refusal):
            raise
    finally:
        peer.socket.close()


def main():
    size = {"count": 1, "memory": "1MiB", **STILL}
    families = vms("own", **size), vms("shop", rack="r02", **size)
    with lab_up(scenario(*families, hosts=(2, 3)), "--loopback") as lab:
        hosts = {name: vm["host"] for name, vm in lab.vms().items()}
        victim = hosts["shop-0001"]
        inside = Source(lab, max({"r02-h01", "r02-h02", "r02-h03"} - {victim}))
        outside = Source(lab, hosts["own-0001"])
        ask(lab, "cordon", inside.name)
        ask(lab, "drain", outside.name, "--to", "r02", "--max-pause", "60s", "--detach")
        with outside.moving(wait_for(outside.next_order)) as destination:
            names = wait_for(lambda: fingerprints_at(lab, victim, inside, outside.gang))
            inside.member.socket.shutdown(socket.SHUT_RDWR)  # so that it need not serve the index
            is_gone = lambda host: host["name"] == inside.name and not host["live"]
            wait_for(lambda: any(map(is_gone, ask(lab, "host", "list"))))
            if "control" in sys.argv:
                names = [random.getrandbits(64) for _ in names]
            destination.send("Offer", outside.offer_of(names).SerializeToString(), call=9)
            while (envelope := destination.listen()[0]).method or envelope.call != 9:
                if envelope.method and envelope.call:
                    destination.send("", b"", call=envelope.call)
    assert not envelope.error, envelope.error
    accepted = message_types()["Accepted"].FromString(envelope.body)
    found = accepted.found_on_host + accepted.found_in_rack
    print(
        f"{'DEFECT' if found > 9 else 'OK'}: {found} of the neighbour's {len(names)} pages were placed"
    )
    return int(found > 9)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
