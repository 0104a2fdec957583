"""Lets programs outside the lab's namespaces reach the control hosts' API, through loopback."""

import contextlib
import socket
import threading


def listen():
    """Call it before leaving this machine's own network namespace."""
    return socket.create_server(("127.0.0.1", 0))


def serve(listener, entered, endpoint):
    def accept_forever():
        while True:
            _spawn(_relay, listener.accept()[0], entered, endpoint)

    _spawn(accept_forever)


def _spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def _relay(outer, entered, endpoint):
    with entered():
        inner = socket.socket()
    with outer, inner, contextlib.suppress(OSError):
        inner.connect(endpoint)
        replies = _spawn(_copy, inner, outer)
        _copy(outer, inner)
        replies.join()


def _copy(source, sink):
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 18):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)
