"""Strikes a lab, watches its guests and uplinks, and plays one round after another."""

import array
import bisect
import collections
import contextlib
import fcntl
import json
import os
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

from gangway_lab import arrivals
from gangway_lab.layout import read_lines
from harness import BIN

from .client import RACKS, Client, now, thread
from .story import is_settled


FREEZE, THAW = 0xC0045877, 0xC0045878
RESTART_SECONDS = 60


def state_and_birth(pid):
    """The birth tells a process from one that has got its id between two looks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return "X", None
    return fields[0], fields[19]


class Recorder(Client):
    """Subclasses say what is asked and struck: each theme names a method that plays a round."""

    # ---- Striking

    def strike(self, do, target, seconds=None, confirm=True):
        line = [
            BIN / "gangway-lab",
            "strike",
            "--dir",
            self.lab.layout.root,
            do,
            target,
            "--wait",
            "2s",
            *["--no-confirm"] * (not confirm),
        ]
        done = subprocess.run(
            line + (["--for", f"{round(seconds * 1000)}ms"] if seconds else []),
            capture_output=True,
            text=True,
        )
        if "went down" in done.stderr:
            self.r["mishaps"].append(f"the lab failed in {do} {target}")
        return done.stdout.split()

    def freeze(self, host):
        """Its disk takes no more writes, and gives no error, until thaw()."""
        folder = Path(self.hosts[host]["data_dir"])
        assert folder.is_mount() and folder.is_relative_to(self.lab.folder.resolve())
        descriptor = os.open(folder, os.O_RDONLY)
        fault = dict(do="hung-disk", hosts=[host], begin=now(), end=None)
        fcntl.ioctl(descriptor, FREEZE, 0)
        self.frozen.append((descriptor, fault))
        self.r["own_faults"].append(fault)

    def thaw(self):
        while self.frozen:
            descriptor, fault = self.frozen.pop()
            fcntl.ioctl(descriptor, THAW, 0)
            os.close(descriptor)
            fault["end"] = now()

    def sever(self, ones, others, seconds, then=lambda: None):
        """These hosts and those cannot reach each other. All else can."""
        table = f"ip sever{next(self.numbers)}"
        addresses = (
            lambda hosts: "{ " + ", ".join(self.hosts[host]["address"] for host in hosts) + " }"
        )
        drops = f"ip saddr {addresses(ones)} ip daddr {addresses(others)} drop; ip saddr {addresses(others)} ip daddr {addresses(ones)} drop;"
        spaces = {self.hosts[host]["netns"] for host in ones + others}
        nft = lambda script: [
            subprocess.run(
                ["ip", "netns", "exec", space, "nft", "-f", "-"],
                input=script,
                text=True,
                check=True,
            )
            for space in spaces
        ]
        self.r["own_faults"].append(
            fault := dict(do="severed", hosts=ones + others, begin=now(), end=None)
        )
        nft(f"table {table} {{ chain arriving {{ type filter hook input priority 0; {drops} }}; }}")
        then()
        time.sleep(seconds)
        nft(f"delete table {table}")
        fault["end"] = now()

    def snapshot(self, host):
        """From now on `stale-disk` takes this host back to this moment, and not to the lab's start."""
        files = self.lab.layout.host(host)
        self.strike("pause", host)
        shutil.rmtree(files.snapshot)
        subprocess.run(["cp", "-a", "--sparse=always", files.data_dir, files.snapshot], check=True)
        self.lab.command("undo", "pause", host)

    def storm(self, count, targets, faults, gap=4):
        """At most one disk is destroyed, as the guarantees require."""
        spent, until = False, now()
        for _ in range(count):
            time.sleep(self.random.uniform(0.2, gap))
            do, target, seconds = (
                self.random.choice(faults),
                self.random.choice(targets),
                self.random.uniform(0.5, 9),
            )
            if do in ("wipe", "stale-disk"):
                do = "power-loss" if spent or target in RACKS or target == "store-quorum" else do
                spent |= do != "power-loss"
            self.strike(do, target, seconds)
            until = max(until, now() + seconds)
        time.sleep(max(0, until - now()))

    # ---- Watching

    def forever(self, step, gap, always=False):
        def loop():
            while not self.over.wait(random.uniform(0, 2 * gap)):
                if always or not self.quiet.is_set():
                    with self.busy():
                        try:
                            step()
                        except Exception as error:
                            self.r["mishaps"].append(f"{step.__name__}: {error!r}")

        self.threads.append(thread(loop))

    @contextlib.contextmanager
    def busy(self):
        token = threading.get_ident()
        self.steps[token] = now()
        try:
            yield
        finally:
            del self.steps[token]

    def expect(self, promises, what, wanted, got):
        self.saw("outcome", promises=promises, what=what, wanted=wanted, got=got)

    def soon(self, seconds, condition):
        deadline = now() + seconds
        while not (is_true := bool(condition())) and now() < deadline:
            time.sleep(0.5)
        return is_true

    def logs(self):
        return {file.name[:-6]: read_lines(file) for file in self.lab.layout.guests.glob("*.jsonl")}

    def watch_lives(self):
        """For each instance: when it was last seen able to run, and when it was first seen to be gone."""
        sizes, lives, pids, births = {}, self.r["lives"], {}, {}
        while not self.over.wait(0.04):
            for file in self.lab.layout.guests.glob("*.jsonl"):
                if sizes.get(file) != (size := file.stat().st_size):
                    sizes[file] = size
                    for line in read_lines(file):
                        if line["event"] == "start" or line.get(
                            "loaded"
                        ):  # process ids come round again
                            lives.setdefault(
                                key := str(line["monotonic_ns"]), [line["monotonic_ns"] / 1e9, None]
                            )
                            pids[key] = line["pid"]
            for key, life in list(lives.items()):
                if life[1] is None:
                    before = now()
                    state, birth = state_and_birth(pids[key])
                    if state in "ZX" or births.setdefault(key, birth) != birth:
                        life[1] = now()
                    elif state != "T":
                        life[0] = before

    def readers(self):
        def reader(n):
            def read():
                op, route = random.choice(
                    [
                        ("vms", "/v1/vms"),
                        ("status", "/v1/status"),
                        ("status", "/v1/status"),
                        ("groups", "/v1/groups"),
                        ("groups", "/v1/groups"),
                        ("drains", "/v1/drains"),
                        ("events", "/v1/events?limit=40"),
                        ("ready", "/readyz"),
                    ]
                )
                self.once(n, op, "GET " + route)

            return read

        for n in range(3):
            self.forever(reader(n), 0.12, always=True)

    def await_restarts(self, host, lost, is_back):
        """Waits for the guests that were lost with a host which stays off."""
        deadline = now() + RESTART_SECONDS
        while (down := [name for name in lost if not is_back(name)]) and now() < deadline:
            time.sleep(1)
        why = {vm["name"]: vm["last_error"] or vm["note"] for vm in self.vms()}
        self.saw("outage", host=host, lost=lost, down={name: why.get(name) for name in down})

    def settled(self, vms, status):
        return is_settled(vms, status)

    def rest(self):
        """Mends all, and waits until the cluster is healthy."""
        self.thaw()
        self.lab.command("undo")
        self.quiet.set()
        began = now()
        for places in (
            [p for p in sorted(self.drained) if "-" not in p],
            [p for p in sorted(self.drained) if "-" in p],
        ):
            if places:
                self.cordon(places, False)
        while any(since < began for since in list(self.steps.values())) and now() < began + 300:
            time.sleep(0.1)
        calm, began = 0, now()
        while calm < 3 and now() < began + 150:
            time.sleep(1)
            vms, status = self.vms(), self.insist("status", "GET /v1/status")
            if failed := [vm["name"] for vm in vms if vm["state"] == "failed"]:
                self.insist("events", "GET /v1/events?limit=10000")
                self.cli("reboot", "vm", "reboot", *failed, names=failed)
            calm = calm + 1 if status["ok"] and self.settled(vms, status["reply"]) else 0
        self.r["rests"].append(
            dict(at=now(), settled=calm >= 3, vms=vms, status=status["reply"], **self.inventory())
        )
        for drain in self.insist("drains", "GET /v1/drains")["reply"]["drains"]:
            self.insist("report", f"GET /v1/drains/{drain['id']}/report", drain=drain["id"])
        self.insist("events", "GET /v1/events?limit=10000")

    def inventory(self):
        found = collections.defaultdict(list)
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (entry / "cmdline").read_bytes().decode(errors="replace").split("\0")
                if (
                    "--spec" in words
                    and Path(spec := words[words.index("--spec") + 1]).parent
                    == self.lab.layout.guests
                ):
                    found[Path(spec).name.split(".")[0]].append(
                        [words[words.index("--host") + 1], int(entry.name)]
                    )
        return dict(processes=found)

    def play(self, themes):
        self.steps, self.drained = {}, set()
        try:
            self.threads.append(thread(self.watch_lives))
            self.prepare()
            self.readers()
            for theme in themes:
                entry = dict(theme=theme, begin=now())
                self.drained = set()
                self.quiet.clear()
                getattr(self, theme)()
                self.rest()
                self.r["rounds"].append(entry | dict(end=now()))
                print(f"  round {theme}: {now() - entry['begin']:.0f} s", flush=True)
        finally:
            self.thaw()
            self.over.set()
            for each in self.threads:
                each.join(30)
            self.collect()
            for daemon in self.daemons:
                daemon.kill()
                daemon.wait()
        return self.r

    def collect(self):
        layout, r = self.lab.layout, self.r
        r["end"], r["logs"], r["lab"] = now(), self.logs(), read_lines(layout.events)
        r["crashed"] = [str(d.args[-1]) for d in self.daemons if d.poll() is not None]
        seen, kept, gangs = set(), set(), {}
        batches = [
            batch
            for host, rack in r["racks"].items()
            for batch in arrivals.read(layout.host(host).arrivals, rack)
        ]
        for batch in sorted(batches, key=lambda batch: batch.ns):
            gang = gangs.setdefault(
                batch.gang, dict(begin=batch.ns / 1e9, pages=0, twice=0, kept_twice=0, zero=0)
            )
            gang["end"] = batch.ns / 1e9
            for at in range(0, len(batch.chunks), 8):
                key = (batch.gang, batch.host, batch.tenant, "chunk", batch.chunks[at : at + 8])
                count = "chunks_twice" if key in seen else "chunks"
                gang[count] = gang.get(count, 0) + 1
                seen.add(key)
            for at in range(0, len(batch.names), 8):
                key = (batch.gang, batch.host, batch.tenant, batch.names[at : at + 8])
                gang["pages"] += 1
                gang["twice"] += key in seen
                gang["zero"] += key[3] == arrivals.ZERO_PAGE
                seen.add(key)
                if batch.kept:
                    gang["kept_twice"] += key in kept
                    kept.add(key)
        r["gangs"] = list(gangs.values())
        # For each uplink: the most bytes that certainly crossed in one second, for the seconds that begin in each quarter.
        names = [
            f"{u['rack']} {way}"
            for u in json.loads(layout.description.read_text())["uplinks"]
            for way in ("out", "in")
        ]
        width, data = 1 + 2 * len(names), layout.uplink_samples.read_bytes()
        rows = array.array("q", data[: len(data) // (8 * width) * 8 * width])
        r["uplinks"] = {}
        for index, name in enumerate(names):
            before, count, after = (rows[2 * index + k :: width] for k in range(3))
            worst = {}
            for first, begin in enumerate(before):
                last = bisect.bisect_right(after, begin + 10**9) - 1
                if last > first:
                    worst[begin // 250_000_000] = max(
                        worst.get(begin // 250_000_000, 0), count[last] - count[first]
                    )
            r["uplinks"][name] = [
                [quarter / 4, sent] for quarter, sent in worst.items() if sent > 100_000
            ]
