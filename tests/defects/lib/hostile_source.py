"""Takes the place of a host's daemon, in a lab on loopback, and opens the moves that it is told to."""

import contextlib
import socket
import threading

from peer import Listener, Peer, message_types
from test_hostile_peers import assignments_of, seed_of, ticket_for, xxh3
from test_isolated_tenant import HostileSource, leader_without


class Source:
    def __init__(self, lab, name):
        self.lab, self.name, self.gang = lab, name, None
        self.orders = []
        self._leader, self.member = leader_without(lab, name), None
        self._listener = Listener(lab, name, HostileSource._answer)
        self.join()

    def join(self):
        """To join again tells the leader that the moves which it has ordered are over."""
        if self.member:
            self.member.socket.shutdown(socket.SHUT_RDWR)
        self.member = Peer(self.lab, self.name, self._leader)
        self.member.call("Join", address=self._listener.address)
        threading.Thread(target=self._serve, args=[self.member], daemon=True).start()

    def _serve(self, member):
        with contextlib.suppress(OSError):
            while True:
                envelope, _ = member.listen()
                if envelope.method == "MoveOrder":
                    self.orders.append(member.heard["MoveOrder"])
                elif envelope.call and envelope.method:
                    member.send("", b"", call=envelope.call)

    def next_order(self):
        return self.orders.pop(0) if self.orders else None

    @contextlib.contextmanager
    def moving(self, order):
        """Gives the connection to the destination."""
        ledger = Peer(self.lab, self.name, "control-1")
        self.gang = ledger.call("CheckGang", "GangAccess", gang=order.gang)[0].gang
        guests = assignments_of(self.lab, self.name)
        [guest] = [each for each in guests if each.definition.name == order.guest]
        signed = ("id", "gang", "destination", "term", "max_pause_us", "signature")
        opening = {key: getattr(order, key) for key in signed} | {"instance": guest.instance}
        reply, _ = ledger.call("ChangeGuest", "GuestReply", guest=order.guest, open=opening)
        self._ticket_key = reply.record.move.ticket_key
        destination = Peer(self.lab, self.name, order.destination)
        with ledger.socket, destination.socket:
            try:
                destination.call("BeginMove", id=order.id, guest=order.guest)
                yield destination
            finally:
                ledger.call("ChangeGuest", "GuestReply", guest=order.guest, abort={"id": order.id})

    def offer_of(self, fingerprints, first=0):
        width, seed = self.gang.fingerprint_bytes, seed_of(self.gang)
        mask = (1 << 8 * width) - 1
        whole = [each & mask | xxh3(b"", seed) & ~mask for each in fingerprints]
        return message_types()["Offer"](
            pages=[first, len(whole)],
            fingerprints=b"".join(each.to_bytes(8, "little")[:width] for each in whole),
            proofs=[each & 0xFFFFFFFF for each in whole],  # guesses
            ticket=ticket_for(self._ticket_key, seed, whole)["ticket"],
        )
