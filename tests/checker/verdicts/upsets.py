"""Faults that the lab does not strike: orderly stops, one process of a control host alone,
connections that are reset, and links that lose packets, or only the large ones."""

import contextlib
import os
import select
import signal
import subprocess
import time
from pathlib import Path

from gangway_lab.breakpoints import Breakpoints

from .aimed import AimedAtGuests
from .client import CAP, CONTROL, now, thread
from .fleets import Fleets

STOP_SECONDS = 30
LINKS = {
    "resets": "meta l4proto tcp tcp flags & (syn | rst) == 0 reject with tcp reset",
    "lossy": "numgen random mod 100 < 15 drop",
    "black-hole": "ip length > 900 drop",
}


class Upsets:
    """For a Recorder."""

    @contextlib.contextmanager
    def fault(self, do, host):
        self.r["own_faults"].append(fault := dict(do=do, hosts=[host], begin=now(), end=None))
        try:
            yield
        finally:
            fault["end"] = now()

    @contextlib.contextmanager
    def process(self, host, part):
        """A pidfd of that host's "daemon", "store" (its keeper) or "etcd", or None."""
        files, found = self.lab.layout.host(host), None

        def fits(entry):
            words = (entry / "cmdline").read_bytes().decode(errors="replace").split("\0")
            program = Path(words[0]).name
            if part == "etcd":
                return program == "etcd" and any(f"{files.data_dir}/" in word for word in words)
            verb = ["store"] * (part == "store")
            return program == "gangwayd" and words[1:] == [*verb, "--config", str(files.config), ""]

        for entry in sorted(Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                if found is None and fits(entry):
                    found = os.pidfd_open(int(entry.name))
        try:
            yield found
        finally:
            if found is not None:
                os.close(found)

    def stop(self, host, seconds):
        """As `systemctl stop`, and later `start`."""
        with self.fault("stop", host):
            for part in ["daemon", "store"][: 1 + (host in CONTROL)]:
                with self.process(host, part) as process, contextlib.suppress(ProcessLookupError):
                    if process is not None:
                        signal.pidfd_send_signal(process, signal.SIGTERM)
                        ended = bool(select.select([process], [], [], STOP_SECONDS)[0])
                        self.saw("stop", host=host, part=part, ended=ended)
            time.sleep(0.3)  # for the lab to note the exit status
            self.strike("kill", host, seconds)
            time.sleep(seconds)

    def hold(self, host, part, seconds):
        with self.process(host, part) as process, contextlib.suppress(ProcessLookupError):
            if process is not None:
                with self.fault(f"hold-{part}", host):
                    signal.pidfd_send_signal(process, signal.SIGSTOP)
                    time.sleep(seconds)
                    signal.pidfd_send_signal(process, signal.SIGCONT)

    def kill_etcd(self, host, seconds):
        """Its keeper starts it again."""
        with self.process(host, "etcd") as process, contextlib.suppress(ProcessLookupError):
            if process is not None:
                with self.fault("kill-etcd", host):
                    signal.pidfd_send_signal(process, signal.SIGKILL)
                    time.sleep(seconds)

    def spoil_link(self, host, how, seconds):
        table = f"ip spoil{next(self.numbers)}"
        line = ["ip", "netns", "exec", self.hosts[host]["netns"], "nft", "-f", "-"]
        chain = f"type filter hook input priority 0; iif != lo {LINKS[how]};"
        with self.fault(how, host):
            script = f"table {table} {{ chain arriving {{ {chain} }}; }}"
            if subprocess.run(line, input=script, text=True).returncode:
                return self.r["mishaps"].append(f"nft refused {how}")
            time.sleep(seconds)
            subprocess.run(line, input=f"delete table {table}", text=True, check=True)

    def busy_host(self):
        """Mostly one with an open move."""
        ends = [
            vm[end] for vm in self.vms() if vm["destination"] for end in ("host", "destination")
        ]
        return self.random.choice([*ends * 3, *self.r["racks"]])

    def leader(self):
        status = self.insist("status", "GET /v1/status")["reply"]
        stores = [member["name"] for member in status["store"] if member["leader"]]
        return self.random.choice([status["coordinator"]] * 2 + stores + CONTROL[:1])

    def upset(self, count, gap, draw):
        """`draw` returns a fault, its host and its other arguments. A host has one at a time."""
        struck = {}
        for _ in range(count):
            time.sleep(self.random.uniform(0.2, gap))
            do, host, *more = draw()
            if host not in struck or not struck[host].is_alive():
                struck[host] = thread(do, host, *more)
        for each in struck.values():
            each.join()

    def a_stop(self):
        host = self.leader() if self.random.random() < 0.25 else self.busy_host()
        return self.stop, host, self.random.uniform(0.1, 4)

    def a_part(self):
        host, seconds = self.leader(), self.random.uniform(1, 10)
        part = self.random.choice(("daemon", "daemon", "etcd", "etcd", "store", None))
        return (self.hold, host, part, seconds) if part else (self.kill_etcd, host, seconds)

    def a_reset(self):
        host = self.leader() if self.random.random() < 0.35 else self.busy_host()
        return self.spoil_link, host, "resets", self.random.uniform(0.02, 0.5)

    def a_bad_link(self):
        host = self.leader() if self.random.random() < 0.25 else self.busy_host()
        how = self.random.choice(("lossy", "black-hole"))
        return self.spoil_link, host, how, self.random.uniform(2, 15)


class UpsetGuests(Upsets, AimedAtGuests):
    def in_a_drain(self, *upsets):
        source, *others = self.by_load()
        drain = self.begin_drain([source], 15, self.random.choice(([], others[:1])))
        self.upset(*upsets)
        self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def orderly_stops(self):
        self.in_a_drain(12, 3, self.a_stop)

    def parts_of_control_hosts(self):
        self.in_a_drain(7, 8, self.a_part)

    def reset_connections(self):
        self.in_a_drain(30, 1, self.a_reset)

    def bad_links(self):
        self.in_a_drain(6, 6, self.a_bad_link)

    def cuts_in_pauses(self):
        """The limit is far shorter than any timeout, so only the pause's own clock can keep it."""
        source, target, _ = self.by_load()
        drain = self.begin_drain([source], 20, [target], max_pause_us=500_000)
        breakpoints = Breakpoints(self.lab.layout)
        for _ in range(6):
            vms = [vm for vm in self.vms() if vm["rack"] == source and "extra" not in vm["name"]]
            for vm in vms:
                breakpoints.set(vm["name"], "paused", None)
            caught, deadline = [], now() + 15
            while vms and not caught and now() < deadline:
                time.sleep(0.005)
                caught = [vm["host"] for vm in vms if breakpoints.caught_on(vm["name"], "paused")]
            since = now()

            def release():
                for vm in vms:
                    breakpoints.release(vm["name"], "paused", None)
                if caught and now() - since > 0.7:  # on a busy machine
                    hosts = sorted({vm["host"] for vm in vms})
                    self.r["own_faults"].append(
                        dict(do="held", hosts=hosts, begin=since, end=now())
                    )

            if not caught:
                release()
                break
            others = [host for host, rack in self.r["racks"].items() if rack == target]
            self.sever(caught[:1], others, 4, release)
        self.finish(drain)


class UpsetDomains(Upsets, Fleets):
    def orderly_stops(self):
        self.to_and_fro(lambda _: self.upset(5, 2, self.a_stop))

    def parts_of_control_hosts(self):
        self.to_and_fro(lambda _: self.upset(2, 3, self.a_part))

    def reset_connections(self):
        self.to_and_fro(lambda _: self.upset(12, 1, self.a_reset))

    def bad_links(self):
        self.to_and_fro(lambda _: self.upset(2, 3, self.a_bad_link))
