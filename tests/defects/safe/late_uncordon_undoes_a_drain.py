"""A request is delayed by the network. The client gives it up, and repeats it, as api.md tells it
to. Later the first one arrives and is obeyed.

Here that is an `uncordon` from before a drain. It arrives after "Safe to switch off", and the
next guest is placed in that rack.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import ctypes
import http.client
import json
import os
import socket
import subprocess
import sys
import time
import traceback

from common import ask, attempt, lab_up
from harness import scenario, vms
from https import Api, tls_context


def main():
    with lab_up(scenario(vms(count=2, memory="2MiB"), hosts=(2, 2))) as lab:
        lab.gangway("cordon", "r01")
        coordinator = lab.hosts()[ask(lab, "status")["coordinator"]]
        nft = lambda script: subprocess.run(
            ["ip", "netns", "exec", coordinator["netns"], "nft", "-f", "-"],
            input=script,
            text=True,
            check=True,
        )
        libc, home = ctypes.CDLL(None), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        assert (
            libc.setns(os.open(f"/run/netns/{lab.layout.network_names()}-core", os.O_RDONLY), 0)
            == 0
        )
        plain = socket.create_connection((coordinator["address"], 7443), timeout=2)
        assert libc.setns(home, 0) == 0
        port, first = plain.getsockname()[1], http.client.HTTPConnection(
            coordinator["address"], 7443
        )
        first.sock = tls_context(lab, "lab").wrap_socket(plain)
        time.sleep(0.3)
        first.sock.settimeout(0.2)
        with contextlib.suppress(OSError):
            first.sock.recv(1)  # what TLS sends after its handshake
        first.sock.settimeout(2)

        nft(
            f"table ip late {{ chain in {{ type filter hook input priority 0; tcp sport {port} drop; }}; }}"
        )
        body = {"places": ["r01"], "cordoned": False}
        with contextlib.suppress(TimeoutError):
            first.request(
                "POST", "/v1/cordons", json.dumps(body), {"Content-Type": "application/json"}
            )
            first.getresponse()
        first.close()
        print(
            "uncordon: no answer, so it is closed and repeated:",
            Api(lab).status("POST /v1/cordons", body),
        )
        status, text = attempt(lab, "drain", "r01", "--max-pause", "5s")
        print("drain:", status, text.strip().splitlines()[-1])
        assert status == 0
        nft("delete table ip late")

        cordoned = lambda: next(
            rack["cordoned"] for rack in ask(lab, "rack", "list") if rack["name"] == "r01"
        )
        deadline = time.monotonic() + 20
        while cordoned() and time.monotonic() < deadline:
            time.sleep(0.5)
        print("events:", [(event["kind"], event["subject"]) for event in ask(lab, "events")])
        if not (undone := not cordoned()):
            print("OK: the late request changed nothing")
        else:
            definition = (
                lab.layout.definitions.read_text()
                .split("[[vm]]")[1]
                .replace('name = "web-0001"', 'name = "new"')
                .replace('host = "r01-h01"', "")
            )
            (lab.folder / "new.toml").write_text("[[vm]]" + definition)
            lab.gangway("vm", "create", lab.folder / "new.toml")
            print(
                f"DEFECT: r01 was uncordoned after it had been called safe, and a new guest went to {lab.vms()['new']['host']}"
            )
    return int(undone)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
