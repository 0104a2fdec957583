"""Runs a command whose first reply is lost."""

import contextlib
import json
import socket
import subprocess
import threading
import tomllib

from common import ask, json_in
from harness import BIN, wait_for
from ops import WITH_TRIGGER


def with_lost_reply(lab, has_taken_effect, *arguments):
    """Until the request has taken effect, connections carry only the handshake and the request. They then break."""
    text = lab.layout.client_config.read_text()
    address = lambda: tomllib.loads(text)["api"][int(ask(lab, "status")["coordinator"][-1]) - 1]
    coordinators = [address()]
    listener = socket.create_server(("127.0.0.1", 0))
    is_lost, muted = threading.Event(), []

    def copy(source, sink, is_open, on_data):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                on_data()
                if is_open():
                    sink.sendall(data)

    def relay(client):
        host, port = coordinators[-1].split(":")
        start(lambda: coordinators.append(address()))  # for the next try, if another was elected
        server, has_asked = socket.create_connection((host, int(port))), threading.Event()
        muted.append(client)
        is_open = (lambda: True) if is_lost.is_set() else (lambda: not has_asked.is_set())
        server.sendall(client.recv(1 << 16))
        start(copy, client, server, lambda: True, has_asked.set)
        start(copy, server, client, is_open, lambda: None)

    def serve():
        while True:
            start(relay, listener.accept()[0])

    start = lambda work, *more: threading.Thread(target=work, args=more, daemon=True).start()
    start(serve)
    relayed = f"127.0.0.1:{listener.getsockname()[1]}" if WITH_TRIGGER else address()
    config = lab.folder / "relayed.toml"
    config.write_text(f"api = {json.dumps([relayed])}\n" + text.partition("\n")[2])
    command = subprocess.Popen(
        [BIN / "gangway", "--config", config, "--timeout", "10m", "--json", *arguments],
        stdout=subprocess.PIPE,
        text=True,
    )
    wait_for(has_taken_effect)
    is_lost.set()
    for client in list(muted):
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)
    said = command.communicate(timeout=200)[0]
    assert command.returncode == 0, said
    return json_in(said)
