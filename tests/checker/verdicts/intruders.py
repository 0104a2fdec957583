"""Rounds with strangers, thieves, hostile guests and a store that is wrong, all under load."""

import base64
import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import ssl
import time
from pathlib import Path

from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import execute, wait_for
from https import issue, tls_context

from .client import CAP, CONTROL, now, thread
from .emulated import other_racks
from .rounds import Rounds

HOST_PORT, STORE_PORT = 7420, 7379
MILD = ["kill", "pause", "partition"]


class Intruders(Rounds):
    def status(self):
        return self.insist("status", "GET /v1/status")["reply"]

    @contextlib.contextmanager
    def fault(self, do, hosts):
        self.r["own_faults"].append(fault := dict(do=do, hosts=hosts, begin=now(), end=None))
        try:
            yield
        finally:
            fault["end"] = now()

    def pid_of(self, guest):
        return wait_for(lambda: self.inventory()["processes"][guest])[0][1]

    def without_a_certificate(self):
        return ssl.create_default_context(cafile=self.lab.layout.certificates / "ca.pem")

    def outsiders(self):
        """Those with whom no port may finish a handshake."""
        folder, foreign = self.lab.folder / "foreign", self.without_a_certificate()
        execute("gangway", "certs", "init", folder)
        execute("gangway", "certs", "issue", folder, "--role", "admin", "lab")
        foreign.load_cert_chain(folder / "lab.pem", folder / "lab.key")
        old = tls_context(self.lab, "lab")
        old.maximum_version = ssl.TLSVersion.TLSv1_2
        return {"nobody": self.without_a_certificate(), "foreigner": foreign, "TLS 1.2": old}

    def is_greeted(self, tls, host):
        """A daemon speaks first, once it has accepted the caller's certificate."""
        with contextlib.suppress(OSError), self.socket_on(random.randrange(3)) as plain:
            plain.settimeout(2)
            plain.connect((address := self.hosts[host]["address"], HOST_PORT))
            with tls.wrap_socket(plain, server_hostname=address) as secured:
                return bool(secured.recv(8))
        return False

    def strangers(self):
        outsiders, image = self.outsiders(), self.imaged()[0]["name"]
        viewer, host = issue(self.lab, "viewer", "vera"), "r01-h01"
        callers = outsiders | {"viewer": tls_context(self.lab, viewer), "other origin": self.tls}
        callers["host"] = tls_context(self.lab, host)
        drain = self.begin_drain([self.by_load()[0]], 10)
        requests = {
            "GET /v1/status": None,
            "GET /v1/vms": None,
            f"GET /v1/vms/{image}/image": None,
            f"GET /v1//vms/{image}/image?x=/v1/status": None,
            "POST /v1/cordons": {"places": ["r03"], "cordoned": True},
            "POST /v1/drains": {"places": ["r03"]},
            f"PATCH /v1/drains/{drain}": {"action": "CANCEL"},
            "POST /v1/vms/delete": {"names": [image]},
            "POST /v1/images/prune": {"guests": [image]},
            "PUT /v1/racks/r03/cap": {"cap_bits_per_second": 5 * 10**6},
            "DELETE /v1/groups/g": None,
            "POST /v1/hosts/r02-h01/off": {},
            "POST /v1/checkups": {},
        }

        def try_all(who, n):
            headers = {"Origin": "https://elsewhere.example"} if who == "other origin" else {}
            for route, body in requests.items():
                status, _ = self.send(n, route, body, 1, callers[who], **headers)
                self.saw("stranger", who=who, route=route, status=status)
            if who in (*outsiders, "host"):
                body = {"key": "AA=="}
                status, _ = self.send(n, "POST /v3/kv/range", body, 1, callers[who], STORE_PORT)
                self.saw("stranger", who=who, route="POST to the store", status=status)
                to = random.choice(list(self.hosts))
                self.saw("handshake", who=who, to=to, greeted=self.is_greeted(callers[who], to))

        storm = thread(self.storm, 6, ["coordinator", "source", "destination"], MILD)
        while storm.is_alive():
            try_all(random.choice(list(callers)), random.randrange(3))
            time.sleep(0.2)
        self.await_store()
        for who, n in itertools.product(callers, range(3)):
            try_all(who, n)
        self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def stolen_disks(self):
        """Without compression, so that only encryption can hide a page."""
        drain = self.begin_drain([self.by_load()[0]], compress=False)
        self.storm(2, ["destination", "holder"], ["kill"], gap=2)
        self.await_drain(drain)
        self.quiet.set()
        name, file = self.imaged()[0]["name"], self.lab.folder / "stolen"
        self.lab.gangway("vm", "export-image", name, file)
        memory = file.read_bytes()
        pages = [memory[at : at + 4096] for at in range(0, len(memory), 4096)]
        pages = self.random.sample([page for page in pages if len(set(page[:32])) > 20], 40)
        secrets = [page[:32] for page in pages] + [hashlib.sha256(p).digest()[:8] for p in pages]
        found, has_frames = [], False
        for host in self.r["racks"]:
            for each in Path(self.hosts[host]["data_dir"]).rglob("*"):
                with contextlib.suppress(OSError):
                    data = each.read_bytes()
                    has_frames |= each.suffix == ".log" and b"GWF" in data
                    found += [f"{host}:{each.name}"] * any(secret in data for secret in secrets)
        assert has_frames, "no vault was read"
        self.saw("disks", guest=name, found=found)

    def revoke_and_rotate(self):
        folder, hosts = self.lab.layout.certificates, self.lab.hosts()
        viewer = tls_context(self.lab, issue(self.lab, "viewer", "victor"))
        look = lambda: [self.send(n, "GET /v1/status", None, 3, viewer)[0] for n in range(3)]
        assert 200 in look()
        drain = self.begin_drain([rack := self.by_load()[0]], 10)
        host = self.random.choice([vm["host"] for vm in self.vms() if vm["rack"] == rack])
        with self.fault("revoked", list(hosts)):
            execute("gangway", "certs", "revoke", folder, host, "victor")
            since = now()
            time.sleep(10)
            answers = look()
            time.sleep(10)
            self.saw("revoked", host=host, since=since, viewer=answers)
            for name, it in hosts.items():
                if it["rack"]:
                    issue(self.lab, "host", name, "--rack", it["rack"])
                else:
                    issue(self.lab, "control", f"{name}={it['address']}")
            logs = [self.lab.layout.host(name).log for name in CONTROL]
            wait_for(lambda: all("loaded the new" in log.read_text() for log in logs))
            execute("gangway", "certs", "revoke", folder, "--superseded", *hosts)
            time.sleep(15)
        self.steer(drain, "SET_CAP", CAP)
        end = self.await_drain(drain)
        restarted = [
            name for name, it in self.lab.hosts().items() if it["pid"] != hosts[name]["pid"]
        ]
        self.saw("rotated", restarted=restarted, safe=end["safe_to_switch_off"])

    def hostile_guests(self):
        """One never answers the order to pause, and one writes faster than the cap."""
        rack, breakpoints = self.by_load()[0], Breakpoints(self.lab.layout)
        spec = self.lab.layout.guest_spec("web-0001").read_text().replace("web-0001", "fast")
        spec = json.loads(spec) | {"number": 99}
        spec["vms"] |= {"memory": 4 << 20, "dirty": 30 * 10**6, "hot": 1.0}
        self.lab.layout.guest_spec("fast").write_text(json.dumps(spec))
        self.create("fast", f"{rack}-h01")
        self.create("deaf", f"{rack}-h01")
        others = lambda: [
            vm["name"]
            for vm in self.vms()
            if vm["rack"] == rack and vm["name"] not in ("fast", "deaf")
        ]
        with self.fault("hostile-guests", [f"{rack}-h01"]):
            breakpoints.set("deaf", "paused", None)
            drain, deadline = self.begin_drain([rack]), now() + 100
            while now() < deadline and (others() or not breakpoints.caught_on("deaf", "paused")):
                time.sleep(1)
            assert breakpoints.caught_on("deaf", "paused")
            self.saw("hostile-guests", left=others())
            breakpoints.release("deaf", "paused", None)
            self.await_drain(drain)
        self.delete("fast"), self.delete("deaf")

    def limit_the_cpu(self):
        """All of a rack's guests are moved by daemons that may use a quarter of a core."""
        pids = {name: it["pid"] for name, it in self.lab.hosts().items() if it["rack"]}
        rows = {host: [] for host in pids}

        def sample():
            for host, pid in pids.items():
                before = now()
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                used = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                rows[host].append([before, used, now()])

        drain = self.begin_drain([self.by_load()[0]], cpu_cores=0.25)
        waiter = thread(self.await_drain, drain)
        while waiter.is_alive():
            sample()
            time.sleep(0.1)
        self.saw("cpu", drain=drain, cores=0.25, rows=rows)

    def exchange_record(self, key, value):
        request = {"key": base64.b64encode(key.encode()).decode(), "value": value, "prev_kv": True}
        member = tls_context(self.lab, CONTROL[0])
        status, reply = self.send(0, "POST /v3/kv/put", request, 30, member, STORE_PORT)
        assert status == 200, reply
        return reply["prev_kv"]["value"]

    def unreadable_record(self):
        guests = [vm for vm in self.vms() if vm["name"].startswith("alike")]
        victim = max(guests, key=lambda vm: sum(o["rack"] == vm["rack"] for o in guests))
        key, rack = f"/gangway/guests/{victim['name']}", victim["rack"]
        with self.fault("unreadable", [victim["host"]]):
            good, since = self.exchange_record(key, "//8="), now()
            drain = self.begin_drain([rack])
            self.storm(3, [victim["host"], "coordinator"], ["kill"])
            self.await_drain(drain, 200)
            left = [vm["name"] for vm in self.vms() if vm["rack"] == rack]
            self.saw(
                "unreadable",
                key=key,
                guest=victim["name"],
                host=victim["host"],
                since=since,
                left=left,
            )
            self.exchange_record(key, good)

    def poor_leaders(self):
        drain = self.begin_drain([self.by_load()[0]], 10)
        coordinator, since = self.status()["coordinator"], now()
        self.sever([coordinator], list(self.r["racks"]), 25)
        self.saw("cut-coordinator", host=coordinator, since=since)
        (leader,) = wait_for(lambda: [m["name"] for m in self.status()["store"] if m["leader"]])
        with self.fault("slow-disk", [leader]):
            (file := self.lab.layout.host(leader).slow_disk).write_text("150")
            since = now()
            time.sleep(10)
            self.saw("slow-leader", host=leader, since=since)
            file.write_text("0")
        self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def exchange_store(self, save_as, put_back, meanwhile=lambda: None):
        for name in CONTROL:
            self.strike("power-loss", name)
        for name in CONTROL:
            store = Path(self.hosts[name]["data_dir"], "store")
            shutil.copytree(store, self.lab.folder / save_as / name)
            shutil.rmtree(store)
            if put_back:
                shutil.copytree(self.lab.folder / put_back / name, store)
        found = meanwhile()
        self.lab.command("undo")
        return found

    def holdings(self):
        time.sleep(3)
        vaults = {host: Path(self.hosts[host]["data_dir"], "vault") for host in self.r["racks"]}
        files = [f"{host}:{log.name}" for host, at in vaults.items() for log in at.glob("*.log")]
        running = self.inventory()["processes"]
        return sorted(files + [f"{guest}:{copies}" for guest, copies in running.items()])

    def wrong_stores(self):
        """What the wrong store answers is kept apart, since it is bound to go back in time."""
        self.exchange_store("older", "older")
        self.await_drain(self.begin_drain([empty := self.by_load()[0]]))
        self.rest()
        time.sleep(10)
        for wrong in ("older", None):
            since, full = now(), self.by_load()[0]
            before = self.exchange_store(f"real-{wrong}", wrong, self.holdings)
            time.sleep(5)
            for rack in (full, empty):
                words = ["drain", rack, "--detach", "--to", *other_racks(rack)]
                self.cli("drain", *words, patience=20)
            self.strike("kill", f"{full}-h01", 1)
            time.sleep(20)
            after = self.holdings()
            self.exchange_store(f"wrong-{wrong}", f"real-{wrong}")
            until = now()
            self.await_store()
            time.sleep(7)  # the readers' last calls
            calls = [c for c in list(self.r["calls"]) if c["end"] > since and c["begin"] < until]
            for call in calls:
                call["op"] = f"wrong-store {call['op']}"
            self.saw("wrong-store", since=since, before=before, after=after)
            self.rest()

    def write_behind_the_pause(self):
        """Play it last, since every later pause reads all memory."""
        breakpoints = Breakpoints(self.lab.layout)
        victim = next(vm for vm in self.vms() if vm["name"].startswith("web"))
        name, pid = victim["name"], self.pid_of(victim["name"])
        breakpoints.set(name, "committed", None)
        drain = self.begin_drain([victim["host"]])
        wait_for(lambda: breakpoints.caught_on(name, "committed"))
        processes.write_ram(pid, 0, b"not what it was")
        breakpoints.release(name, "committed", None)
        self.await_drain(drain)
        self.saw("late-write", guest=name, drain=drain)
        self.cordon([victim["host"]], False)
        self.strike("power-loss", "coordinator", 2)
        self.await_drain(self.begin_drain([self.by_load()[0]]))
