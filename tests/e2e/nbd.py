"""A disk on the network whose server a test can stall. Each host has its own way to it."""

import contextlib
import os
import socket
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from gangway_lab import linux
from virt import libvirtd_of

ALLOW = ["devices/disk[network]", "source/host"]
# Each host routes it to itself. No interface has it, or the host would count as the server.
_ADDRESS = "10.255.0.1"
_PORT, _READ, _WRITE, _DISCONNECT, _CAN_FLUSH = 10809, 0, 1, 2, 5
# again: sti; hlt; read the second sector to 0x7e00; jmp again
_POLLING = bytes.fromhex("31c08ed88ec0" "fbf4" "b80102bb007eb90200ba8000cd13" "ebee")


def network_disk(target, bus):
    return f"""<disk type='network'><driver name='qemu' type='raw'/>
        <source protocol='nbd'><host name='storage' port='{_PORT}'/></source>
        <target dev='{target}' bus='{bus}'/></disk>"""


class Server:
    """Its disk boots a guest that reads the second sector again and again."""

    def __init__(self, fleet):
        self._content = (_POLLING.ljust(510, b"\0") + b"\x55\xaa").ljust(1 << 20, b"\0")
        # The offset is None for the greeting of a new connection.
        self.stalls = lambda host, offset: False
        self.has_been_polled, self.has_stalled = threading.Event(), threading.Event()
        self._has_recovered = threading.Event()
        self._listeners = []
        for host in fleet.uris:
            with open(fleet.lab.layout.host(host).libvirt / "hosts", "a") as names:
                names.write(f"{_ADDRESS} storage\n")
            with ThreadPoolExecutor() as thread:
                listener = thread.submit(self._listen, libvirtd_of(fleet.lab, host)).result()
            self._listeners.append(listener)
            threading.Thread(target=self._accept, args=(host, listener), daemon=True).start()

    def recover(self):
        self._has_recovered.set()

    def close(self):
        self.recover()
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    @staticmethod
    def _listen(neighbour):
        network = os.open(f"/proc/{neighbour}/ns/net", os.O_RDONLY)
        linux.enter_network(network)
        os.close(network)
        subprocess.run(["ip", "route", "replace", "local", _ADDRESS, "dev", "lo"], check=True)
        return socket.create_server((_ADDRESS, _PORT))

    def _accept(self, host, listener):
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                threading.Thread(target=self._serve, args=(host, client), daemon=True).start()

    def _wait_if_stalled(self, host, offset):
        if self.stalls(host, offset):
            self.has_stalled.set()
            self._has_recovered.wait()

    def _serve(self, host, client):
        with client, client.makefile("rb") as requests, contextlib.suppress(OSError):
            self._wait_if_stalled(host, None)
            greeting = struct.pack(">QQI124x", 0x420281861253, len(self._content), _CAN_FLUSH)
            client.sendall(b"NBDMAGIC" + greeting)
            while request := requests.read(28):
                kind, handle, offset, size = struct.unpack(">6xHQQI", request)
                assert kind != _WRITE
                if kind == _DISCONNECT:
                    return
                if offset == 512:
                    self.has_been_polled.set()
                threading.Thread(
                    target=self._reply,
                    args=(host, client, handle, offset, size * (kind == _READ)),
                    daemon=True,
                ).start()

    def _reply(self, host, client, handle, offset, size):
        self._wait_if_stalled(host, offset)
        with contextlib.suppress(OSError):
            header = struct.pack(">IIQ", 0x67446698, 0, handle)
            client.sendall(header + self._content[offset : offset + size])
