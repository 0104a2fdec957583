"""While a roll waits for its command, a client on a slow line cannot cordon a rack.

A proxy on loopback delays what that client sends and gets by DELAY. The control has no roll.
"""

import queue
import socket

import contextlib
import os
import subprocess
import threading
import time
import tomllib

from faults_lab import Bug, CONTROL, ask, run, spawn
from domains import Fleet
from gangway_lab import tables
from harness import BIN, wait_for

DELAY = float(os.environ.get("DELAY", 0.55))  # seconds, each way


def proxy(address):
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink):
        waiting = queue.Queue()

        def send():
            with contextlib.suppress(OSError):
                while (each := waiting.get())[1]:
                    time.sleep(max(0, each[0] - time.monotonic()))
                    sink.sendall(each[1])
                sink.shutdown(socket.SHUT_WR)

        threading.Thread(target=send, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                waiting.put((time.monotonic() + DELAY, data))
        waiting.put((0, b""))

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in (ends, ends[::-1]):
                threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def case(lab):
    Fleet(lab, hosts=(1, 1))
    config = tomllib.loads(lab.layout.client_config.read_text())
    config["api"] = [proxy(config["api"][int(ask(lab, "status")["coordinator"][-1]) - 1])]
    (own := lab.folder / "distant.toml").write_text(tables.dumps(config))
    distant = lambda *words: subprocess.run(
        [BIN / "gangway", "--config", own, "--timeout", "30s", *words]
    ).returncode
    if not CONTROL:
        spawn(lab, "roll", "r01", "--run", f"touch {lab.folder}/began; sleep 300")
        wait_for((lab.folder / "began").exists)
    assert distant("host", "list") == 0
    began = time.monotonic()
    if (status := distant("cordon", "r02")) != 0:
        raise Bug(
            f"`host list` works, but `cordon` exited with {status} after {time.monotonic() - began:.0f} s"
        )
    return f"`cordon` worked, after {time.monotonic() - began:.0f} s"


run(case)
