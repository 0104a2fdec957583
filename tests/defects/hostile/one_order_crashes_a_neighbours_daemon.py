"""A hostile rack leader sends a neighbour a redirect that the ledger refuses as malformed, while a
move is being prepared.

With the argument `control`, the redirect is well formed, and only lacks its signature. With
`junk`, jemalloc overwrites what the daemons free, so that a use of it cannot pass by luck.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import select
import struct
import sys
import time

from common import ask, lab_up
from gangway_lab import processes
from handover_lab import NotSetUp, run, show_log, start_drain, within
from harness import scenario, vms, wait_for
from peer import Listener, PING, PONG, Peer, message_types

GUEST, VICTIM, HOSTILE = "web-0001", "r01-h01", "r01-h02"
CATCHING_UP = 1


class Leader(Listener):
    """It leads as usual, until the victim has sent its cold pages and asks for a grant for its Prepare."""

    def __init__(self, lab):
        self.types, self.sync, self.redirects, self.answers = message_types(), None, 0, []
        super().__init__(lab, HOSTILE, None)

    def _messages(self, peer):
        """Yields None every 10 ms, too."""
        while True:
            if peer.socket.pending() or select.select([peer.socket], [], [], 0.01)[0]:
                [length] = struct.unpack("<I", peer._receive(4))
                if length == PING:
                    peer.socket.sendall(struct.pack("<I", PONG))
                elif length != PONG:
                    peer._stream += peer._receive(length)
            while len(peer._stream) >= 8 and len(peer._stream) >= 8 + sum(
                struct.unpack_from("<II", peer._stream)
            ):
                yield peer.listen()[0]
            yield None

    def _serve(self, plain):
        with contextlib.suppress(OSError):
            peer = Peer.__new__(Peer)
            peer._greet(self._context.wrap_socket(plain, server_side=True))
            self._sockets.append(peer.socket)
            self._lead(peer)

    def _lead(self, peer):
        types, told, orders, cold_sent, withheld, attacked_at = (
            self.types,
            None,
            [],
            False,
            [],
            None,
        )
        send = lambda message, call=0: peer.send(
            type(message).__name__, message.SerializeToString(), call=call
        )
        answer = lambda call, message=None: peer.send(
            "", message.SerializeToString() if message else b"", call=call
        )
        for envelope in self._messages(peer):
            if "Join" in peer.heard and self.sync:
                view = types["RackView"](
                    id=5,
                    cap_bits_per_second=10**9,
                    gangs=self.sync.gangs,
                    hosts=[{"name": VICTIM}],
                )
                if view != told:
                    send(told := view)
                for order in self.sync.orders:
                    if order.id not in [each.id for each in orders]:
                        orders.append(order)
                        cold_sent = False
                        send(order, call=len(orders))
            if attacked_at and time.monotonic() > attacked_at + 1:
                for call, grant in withheld:
                    answer(call, grant)
                withheld, attacked_at, cold_sent = [], None, False
            if envelope is None:
                continue
            request = peer.heard.get(envelope.method)
            if not envelope.method:
                self.answers.append(envelope.error)
            elif envelope.method == "SyncRack":
                self.sync = request
                hosts = [{"name": host, "disk_free_bytes": 1 << 40} for host in (VICTIM, HOSTILE)]
                answer(envelope.call, types["RackReport"](hosts_complete=True, hosts=hosts))
            elif envelope.method == "MoveProgress":
                cold_sent |= request.bulk_done
            elif (
                envelope.method == "AskGrant"
                and cold_sent
                and request.urgency == CATCHING_UP
                and self.redirects < 5
            ):
                withheld.append((envelope.call, types["Grant"](bytes=request.bytes)))
                if not attacked_at:
                    attacked_at, self.redirects = time.monotonic(), self.redirects + 1
                    redirect = types["MoveOrder"].FromString(orders[-1].SerializeToString())
                    redirect.replaces, redirect.id = redirect.id, 12345 + self.redirects
                    if "control" not in sys.argv:
                        redirect.destination = ""
                    send(redirect, call=1000 + self.redirects)
            elif envelope.method == "AskGrant":
                answer(envelope.call, types["Grant"](bytes=request.bytes))
            elif envelope.call:
                answer(envelope.call)


def main():
    if "junk" in sys.argv:
        os.environ["MALLOC_CONF"] = "junk:free"
    with lab_up(scenario(vms(count=1, dirty="0kB/s"), hosts=(2, 2)), "--loopback") as lab:
        if lab.vms()[GUEST]["host"] != VICTIM:
            raise NotSetUp("the guest is on another host")
        daemon = lab.hosts()[VICTIM]["pid"]
        lab.command("strike", "kill", HOSTILE)
        wait_for(
            lambda: any(
                rack["leader"] == VICTIM and rack["reachable"] for rack in ask(lab, "rack", "list")
            )
        )
        leader, ledger = Leader(lab), Peer(lab, HOSTILE, "control-1")
        term = ledger.call("ElectLeader", "Leader", action="CONFIRM")[0].term
        ledger.call("ElectLeader", "Leader", action="TAKE", term=term, address=leader.address)
        wait_for(lambda: leader.sync)
        drain = start_drain(lab, "r01")
        within(
            60,
            lambda: not processes.is_alive(daemon)
            or drain.poll() is not None
            or lab.vms()[GUEST]["host"] != VICTIM,
        )
        time.sleep(2)
        leader.close()
        print(
            "redirects sent:",
            leader.redirects,
            "; the victim answered its orders with:",
            [each[:110] for each in leader.answers[:2]],
        )
        show_log(lab, VICTIM, last=3)
        ended = [
            line
            for line in lab.layout.events.read_text().splitlines()
            if VICTIM in line and "struck" not in line
        ]
        print("the lab saw:", ended[-1:])
        if not leader.redirects:
            raise NotSetUp("no redirect was sent")
        if not processes.is_alive(daemon):
            return True, "one order from a neighbour made the daemon use freed memory, and it died"
        return False, "the daemon lives"


run(main)
