"""A daemon's peer that says whatever a test tells it to. The framing is that of proto/net.proto."""

import contextlib
import functools
import json
import socket
import ssl
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gangway_lab import linux
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from https import tls_context

ROOT = Path(__file__).parents[2]
PING, PONG = 0xFFFFFFFF, 0xFFFFFFFE
DENIED = 4  # Error::kDenied


@functools.cache
def message_types():
    """By name."""
    protos = [path.relative_to(ROOT) for path in ROOT.glob("proto/*.proto") if path.stem != "api"]
    compiled = subprocess.check_output(
        ["protoc", "--include_imports", "-o/dev/stdout", *protos], cwd=ROOT
    )
    files = descriptor_pb2.FileDescriptorSet.FromString(compiled).file
    pool = descriptor_pool.DescriptorPool()
    for file in files:
        pool.Add(file)
    types = message_factory.MessageFactory(pool).GetMessages([file.name for file in files])
    return {name.rpartition(".")[2]: made for name, made in types.items()}


class Refusal(Exception):
    def __init__(self, envelope):
        super().__init__(envelope.error)
        self.kind = envelope.error_kind


def connect_inside(lab, host):
    """Outside the lab's namespaces, a host's address may be a stranger's."""
    port = json.loads(lab.layout.description.read_text())["ports"]["host"]
    hosts = lab.hosts()
    address = hosts[host]["address"]

    def connect():
        if not address.startswith("127."):
            with open(f"/run/netns/{hosts['control-1']['netns']}") as network:
                linux.enter_network(network.fileno())
        return socket.create_connection((address, port), timeout=120)

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(connect).result()


class Peer:
    """Calls `host` with the certificate of `name`."""

    def __init__(self, lab, name, host, version=None):
        plain = connect_inside(lab, host)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._greet(tls_context(lab, name).wrap_socket(plain), version)

    def _greet(self, tls, version=None):
        self.socket = tls
        self.heard = {}  # the latest call of each kind from the daemon
        self._stream = bytearray()
        self._calls = 0
        greeting = self._receive(8)
        self.socket.sendall(greeting[:7] + bytes([version or greeting[7]]))

    def send(self, method, body, payload=b"", call=0):
        head = message_types()["Envelope"](call=call, method=method, body=body).SerializeToString()
        self.send_chunk(struct.pack("<II", len(head), len(payload)) + head + payload)

    def send_chunk(self, data):
        self.socket.sendall(struct.pack("<I", len(data)) + data)

    def call(self, method, reply="Done", payload=b"", **fields):
        """The reply, and its payload."""
        self._calls += 1
        self.send(
            method, message_types()[method](**fields).SerializeToString(), payload, self._calls
        )
        while True:
            envelope, payload = self.listen()
            if not envelope.method and envelope.call == self._calls:
                if envelope.error_kind:
                    raise Refusal(envelope)
                return message_types()[reply].FromString(envelope.body), payload

    def listen(self):
        head, payload = map(self._read, struct.unpack("<II", self._read(8)))
        envelope = message_types()["Envelope"].FromString(head)
        if envelope.method:
            self.heard[envelope.method] = message_types()[envelope.method].FromString(envelope.body)
        return envelope, payload

    def answer_pings(self):
        """From now on, in the background. Calls go unanswered."""

        def listen():
            with contextlib.suppress(OSError):
                while True:
                    self.listen()

        threading.Thread(target=listen, daemon=True).start()

    def _read(self, size):
        while len(self._stream) < size:
            [length] = struct.unpack("<I", self._receive(4))
            if length == PING:
                self.socket.sendall(struct.pack("<I", PONG))
            elif length != PONG:
                self._stream += self._receive(length)
        taken, self._stream = bytes(self._stream[:size]), self._stream[size:]
        return taken

    def _receive(self, size):
        data = b""
        while len(data) < size:
            if not (more := self.socket.recv(size - len(data))):
                raise ConnectionError("the daemon hung up")
            data += more
        return data


class Listener:
    """A daemon's port, served with the certificate of `name`. `handle(peer, method, request)`
    returns the reply, or None for an empty one."""

    def __init__(self, lab, name, handle):
        folder = lab.layout.certificates
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(folder / f"{name}.pem", folder / f"{name}.key")
        self._handle = handle
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = "127.0.0.1:%d" % self._sockets[0].getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                plain, _ = self._sockets[0].accept()
                threading.Thread(target=self._serve, args=[plain], daemon=True).start()

    def _serve(self, plain):
        with contextlib.suppress(OSError):
            peer = Peer.__new__(Peer)
            peer._greet(self._context.wrap_socket(plain, server_side=True))
            self._sockets.append(peer.socket)
            while True:
                envelope, _ = peer.listen()
                if envelope.method and envelope.call:
                    reply = self._handle(peer, envelope.method, peer.heard[envelope.method])
                    peer.send("", reply.SerializeToString() if reply else b"", call=envelope.call)


def random_message(message, random, words):
    """Fills it with edge cases, and with `words` that the cluster will recognise."""
    for field in message.DESCRIPTOR.fields:
        repeated = field.label == field.LABEL_REPEATED
        if random.random() < 0.15 or (
            field.message_type and field.message_type.GetOptions().map_entry
        ):
            continue
        for _ in range(random.choice([1, 2, 2, 9]) if repeated else 1):
            holder = getattr(message, field.name)
            if field.message_type:
                random_message(holder.add() if repeated else holder, random, words)
            elif repeated:
                holder.append(_random_value(field, random, words))
            else:
                setattr(message, field.name, _random_value(field, random, words))
    return message


def _random_value(field, random, words):
    if field.type == field.TYPE_BYTES:
        return random.randbytes(random.choice([0, 1, 8, 32, 5000]))
    if field.type == field.TYPE_STRING:
        odd = ["", "../../x", "\n\x1b[2J", "x" * 5000]
        return random.choice(words.get(field.name, odd) if random.random() < 0.85 else odd)
    if field.type == field.TYPE_DOUBLE:
        return random.choice([0, -1, 1e300, float("nan")])
    if field.type == field.TYPE_BOOL:
        return random.random() < 0.5
    has_numbers = isinstance(words.get(field.name, [""])[0], int)
    if has_numbers and field.type == field.TYPE_FIXED64 and random.random() < 0.85:
        return random.choice(words[field.name])
    bits = {field.CPPTYPE_UINT64: 64, field.CPPTYPE_INT64: 63, field.CPPTYPE_UINT32: 32}
    most = 2 ** bits.get(field.cpp_type, 31) - 1
    return random.choice([0, 1, 2, 3, 255, 256, 4096, most, random.randrange(most)])
