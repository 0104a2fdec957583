"""The reply to a command's first request is lost, and the command repeats it. `drain --report` must still
tell of the moves that it made, and `image prune` of the images that it pruned. With `control` none is lost.
"""

# Breaks: E11 D4

import contextlib
import json
import socket
import subprocess
import threading
import tomllib

from common import ask, json_in, lab_up
from harness import BIN, scenario, wait_for
from ops import WITH_TRIGGER, judge


def with_lost_reply(lab, has_taken_effect, *arguments):
    """The first connection to the coordinator carries the handshake and the request, and then breaks."""
    text = lab.layout.client_config.read_text()
    addresses = tomllib.loads(text)["api"]
    host, port = addresses[int(ask(lab, "status")["coordinator"][-1]) - 1].split(":")
    listener = socket.create_server(("127.0.0.1", 0))
    first = [f"127.0.0.1:{listener.getsockname()[1]}"] if WITH_TRIGGER else []
    config = lab.folder / "relayed.toml"
    config.write_text(f"api = {json.dumps(first + addresses)}\n" + text.partition("\n")[2])
    command = subprocess.Popen(
        [BIN / "gangway", "--config", config, "--json", *arguments],
        stdout=subprocess.PIPE,
        text=True,
    )
    if WITH_TRIGGER:
        client, server = listener.accept()[0], socket.create_connection((host, int(port)))
        listener.close()
        server.sendall(client.recv(1 << 16))
        has_asked = threading.Event()

        def copy(source, sink):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    if source is client:
                        has_asked.set()
                    if source is client or not has_asked.is_set():
                        sink.sendall(data)

        for ends in ((client, server), (server, client)):
            threading.Thread(target=copy, args=ends, daemon=True).start()
        wait_for(has_taken_effect)
        client.shutdown(socket.SHUT_RDWR)
    said = command.communicate(timeout=200)[0]
    assert command.returncode == 0, said
    return json_in(said)


def case():
    with lab_up(scenario()) as lab:
        report = lab.folder / "report.json"
        has_ended = lambda: any(d["state"] == "FINISHED" for d in ask(lab, "drains", "list"))
        with_lost_reply(lab, has_ended, "drain", "r01", "--max-pause", "60s", "--report", report)
        moves = len(json.loads(report.read_text())["moves"])
        images = lambda: ask(lab, "status")["images"]["images"]
        assert images() == 6
        pruned = with_lost_reply(lab, lambda: images() == 0, "image", "prune", "--all")["images"]
        return (
            moves < 6 or pruned != 6,
            f"of 6 moves the report has {moves}; of 6 images {pruned} are said to be pruned",
        )


judge(case)
