"""Asks a lab as its clients would, over HTTPS and with `gangway`, and writes down every call."""

import ctypes
import hashlib
import http.client
import json
import os
import random
import socket
import ssl
import subprocess
import threading
import time

now = time.monotonic
CONTROL = ["control-1", "control-2", "control-3"]
RACKS = ["r01", "r02", "r03"]
CAP = 40  # Mbps. No drain has more
libc = ctypes.CDLL(None, use_errno=True)


def thread(work, *arguments):
    started = threading.Thread(target=work, args=arguments, daemon=True)
    started.start()
    return started


def slim(reply):
    """Without the bulky parts that no rule reads."""
    if isinstance(reply, dict):
        return {
            k: slim(v)
            for k, v in reply.items()
            if k not in ("forecasts", "savings", "uplink", "uplinks")
        }
    return [slim(each) for each in reply] if isinstance(reply, list) else reply


class Client:
    def __init__(self, lab, seed):
        self.lab, self.seed, self.random = lab, seed, random.Random(seed)
        self.over, self.quiet = threading.Event(), threading.Event()
        self.hosts = lab.hosts()
        self.r = dict(
            seed=seed,
            cap=CAP * 1e6,
            unix=time.time() - now(),
            calls=[],
            rests=[],
            rounds=[],
            own_faults=[],
            lives={},
            racks={n: h["rack"] for n, h in self.hosts.items() if h["rack"]},
            members={},
            mishaps=[],
            sights=[],
        )
        self.tls = ssl.create_default_context(cafile=lab.layout.certificates / "ca.pem")
        self.tls.load_cert_chain(
            lab.layout.certificates / "lab.pem", lab.layout.certificates / "lab.key"
        )
        self.spaces = [
            os.open(f"/run/netns/{self.hosts[c]['netns']}", os.O_RDONLY) for c in CONTROL
        ]
        self.home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.commands = [lab.without_relays(n) for n in range(3)]
        self.threads, self.daemons, self.frozen = [], [], []

    # ---- Asking

    def note(self, op, args, via, begin, status, reply, **more):
        call = dict(
            op=op,
            args=args,
            via=via,
            begin=begin,
            end=now(),
            status=status,
            reply=slim(reply),
            **more,
        )
        call["ok"] = status == 200 if via != "cli" else status in (0, 3) and reply is not None
        self.r["calls"].append(call)
        return call

    def saw(self, kind, **facts):
        """What is no call of an ordinary client: a stranger's, or a look at a disk or a process."""
        self.r["sights"].append(dict(kind=kind, at=now(), **facts))

    def socket_on(self, n):
        """On the control host's own machine, so that one which is cut off is asked too."""
        assert libc.setns(self.spaces[n], 0) == 0
        try:
            return socket.socket()
        finally:
            assert libc.setns(self.home, 0) == 0

    def send(self, n, route, body, patience, tls=None, port=7443, **headers):
        plain = self.socket_on(n)
        address = self.hosts[CONTROL[n]]["address"]
        connection = http.client.HTTPConnection(address, 7443)
        try:
            plain.settimeout(patience)
            plain.connect((address, port))
            connection.sock = (tls or self.tls).wrap_socket(plain, server_hostname=address)
            connection.request(
                *route.split(),
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json"} | headers,
            )
            answer = connection.getresponse()
            data = answer.read()
            if "octet-stream" in answer.headers.get("Content-Type", ""):
                return answer.status, {"sha256": hashlib.sha256(data).hexdigest()}
            try:
                return answer.status, json.loads(data)
            except ValueError:
                return answer.status, data.decode(errors="replace")[:200]
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        finally:
            connection.close()
            plain.close()

    def once(self, n, op, route, body=None, patience=6, **args):
        begin = now()
        return self.note(op, args, CONTROL[n], begin, *self.send(n, route, body, patience))

    def insist(self, op, route, body=None, patience=5, **args):
        """As api.md says: after 503 or a broken connection, send it again to the next control host."""
        begin, n, doubts = now(), random.randrange(3), 0
        while True:
            status, reply = self.send(n, route, body, patience)
            if status not in (None, 307, 503) or now() > begin + 240:
                return self.note(op, args, CONTROL[n], begin, status, reply, doubts=doubts)
            doubts += status != 307
            n = (n + 1) % 3
            time.sleep(0.05)

    def cli(self, op, *words, patience=300, read=None, started=lambda client: None, **args):
        line = [*random.choice(self.commands), "--timeout", "200s", *map(str, words), "--json"]
        begin = now()
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        with subprocess.Popen(line, text=True, **pipes) as done:
            started(done)
            try:
                printed, said = done.communicate(timeout=patience)
            except subprocess.TimeoutExpired:
                done.kill()
                return self.note(op, args, "cli", begin, None, None, words=list(map(str, words)))
        try:
            reply = read() if read and done.returncode == 0 else json.loads(printed)
        except ValueError:
            reply = None
        return self.note(
            op,
            args,
            "cli",
            begin,
            done.returncode,
            reply,
            words=list(map(str, words)),
            said=said[-400:],
        )

    def either(self, op, words, route, body=None, **args):
        return (
            self.cli(op, *words, **args)
            if random.random() < 0.3
            else self.insist(op, route, body, **args)
        )

    def vms(self):
        call = self.insist("vms", "GET /v1/vms")
        return call["reply"]["vms"] if call["ok"] else []

    def cordon(self, places, on):
        return self.either(
            "cordon",
            ["cordon" if on else "uncordon", *places],
            "POST /v1/cordons",
            {"places": places, "cordoned": on},
            places=places,
            on=on,
        )

    def begin_drain(self, places, mbps=CAP, to=(), **more):
        self.drained |= set(places)
        body = {
            "places": places,
            "to": list(to),
            "cap_bits_per_second": mbps * 10**6,
            "max_pause_us": 5 * 10**6,
        } | more
        call = self.insist(
            "drain",
            "POST /v1/drains",
            body,
            patience=20,
            places=places,
            cap=mbps * 10**6,
            to=list(to),
        )
        if call["status"] == 400:  # the round would go on without its drain, and prove nothing
            self.r["mishaps"].append(f"a drain was refused: {call['reply']['error']}")
        return call["reply"]["id"] if call["ok"] else None

    def steer(self, drain, action, mbps=0):
        words = ["drains", action.lower().replace("_", "-"), drain] + [f"{mbps}Mbps"] * bool(mbps)
        body = {"action": action} | ({"cap_bits_per_second": mbps * 10**6} if mbps else {})
        return self.either(
            "steer",
            words,
            f"PATCH /v1/drains/{drain}",
            body,
            drain=drain,
            action=action,
            cap=mbps * 10**6,
        )

    def await_drain(self, drain, seconds=300):
        deadline = now() + seconds
        while drain and now() < deadline:
            call = self.insist("watch", f"GET /v1/drains/{drain}?wait_ms=1000", drain=drain)
            if not call["ok"] or call["reply"]["state"] == "FINISHED":
                self.cli("report", "drains", "report", drain, drain=drain)
                return call["reply"] if call["ok"] else None
