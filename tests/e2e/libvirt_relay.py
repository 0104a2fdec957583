"""A socket between a daemon and its libvirtd, at which a test can hold or change a call."""

import contextlib
import os
import socket
import struct
import threading

CALL_WITH_FDS = 4  # a type of libvirt's messages
LOOK_UP, RESUME, LIST, FINISH, CONFIRM = 24, 28, 344, 306, 307  # some of its procedures
SUSPEND, PREPARE, BEGIN, CORE_DUMP, BLOCK_STATS, GET_AUTOSTART = 34, 303, 302, 53, 64, 15
IS_ACTIVE = 150


def relay_calls(lab, fleet, host, change):
    """Each call of that daemon passes through change(procedure, message), which may wait."""
    start_relay(lab, fleet, host, change)
    fleet.configure([host], "guests", libvirt_uri="qemu+unix:///system?socket=/run/relay")


def start_relay(lab, fleet, host, change, name="relay"):
    """Returns its URI for a client outside the lab."""

    def calls(client, real):
        with contextlib.suppress(OSError), real, contextlib.ExitStack() as at_end:
            # Also if the client was reset. A close alone does nothing while replies() waits.
            at_end.callback(real.shutdown, socket.SHUT_RDWR)
            while head := client.recv(28, socket.MSG_WAITALL):
                length, _, _, procedure, kind = struct.unpack_from(">5I", head)
                body = client.recv(length - 28, socket.MSG_WAITALL) if length > 28 else b""
                real.sendall(change(procedure, head + body))
                for _ in range(struct.unpack_from(">I", body)[0] if kind == CALL_WITH_FDS else 0):
                    byte, descriptors, *_ = socket.recv_fds(client, 1, 1)
                    socket.send_fds(real, [byte], descriptors)
                    os.close(*descriptors)

    def replies(client, real):
        with contextlib.suppress(OSError):
            while data := real.recv(1 << 16):
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client, real = listener.accept()[0], socket.socket(socket.AF_UNIX)
            if real.connect_ex(fleet.uris[host].partition("socket=")[2]):
                client.close()
                continue
            for side in (calls, replies):
                threading.Thread(target=side, args=(client, real), daemon=True).start()

    path = lab.layout.host(host).libvirt_run / name
    listener = socket.create_server(str(path), family=socket.AF_UNIX)
    threading.Thread(target=accept, daemon=True).start()
    return f"qemu+unix:///system?socket={path}"
