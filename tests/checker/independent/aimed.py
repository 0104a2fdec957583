"""A campaign that plays the rounds of aims.py, with moments and faults that the lab does not have."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from dataclasses import replace
from random import Random

from . import aims
from .campaign import Campaign, await_true
from .record import json_lines

# What is done in the place of starting an empty QEMU, or to end it as it starts.
FAILURES = ("exit 1", "sleep 1; exit 1", "(sleep 0.02; kill -9 $PPID) &")
GATES = {"paused": "pause", "committed": "resume", "resumed": "resumed"}
AFTER_THE_RESUME = ("resumed", "arrived", "listed as committed")


class AimedCampaign(Campaign):
    def draw(self, random, vms, calm):
        plan = aims.draw(random, self.kind, self.racks, vms, calm)
        self.dry_run(plan.drains[0][1])
        return plan

    def dry_run(self, places):
        def state():
            hosts = await_true("a status", lambda: self.lab.call("status")[1])["hosts"]
            vms = await_true("a list", lambda: self.lab.call("vm list")[1])
            return dict(
                cordons=[host["name"] for host in hosts if host["cordoned"]],
                guests=[(vm["name"], vm["host"], vm["destination"]) for vm in vms],
                drains=self.open_drains(),
            )

        before = state()
        self.lab.call("drain --dry-run", *places)
        self.lab.note("dry-runs", [time.monotonic(), before, state()])

    def strike(self, strike, drained):
        random, begin = Random(f"{self.seed}{strike}"), time.monotonic()
        if not strike.guest:
            if not drained.wait(strike.when):
                self.inflict(strike, random)
            return
        self.answer_late(strike, drained)
        if not strike.do:
            return
        if strike.when in GATES:
            gate = self.held(strike.guest, GATES[strike.when], drained)
        elif strike.when == "listed as committed":
            gate = nullcontext(self.await_commit(strike.guest, begin, drained))
        else:
            reached = {
                "running": lambda: self.last_line(strike.guest)["event"] != "pause",
                "copied": lambda: self.empty_copy(strike.guest),
                "arrived": lambda: self.arrived_since(strike.guest, begin),
                "slowed": lambda: self.slowed_since(strike.guest, begin),
            }[strike.when]
            while not reached() and not drained.wait(0.05):
                pass
            gate = nullcontext(not drained.wait(random.uniform(0, 1) ** 2))
        with gate as caught:
            if caught:
                self.inflict(strike, random)

    def last_line(self, guest):
        return json_lines(self.lab.folder / "guests" / f"{guest}.jsonl")[-1]

    def arrived_since(self, guest, begin):
        lines = json_lines(self.lab.folder / "guests" / f"{guest}.jsonl")
        return any(line.get("loaded") and line["monotonic_ns"] / 1e9 > begin for line in lines)

    def await_commit(self, guest, begin, drained):
        while not drained.wait(0.02):
            if self.arrived_since(guest, begin):
                vms = self.lab.call("vm list", patience=3)[1] or []
                if any(vm["name"] == guest and not vm["uncommitted_source"] for vm in vms):
                    return True
        return False

    def slowed_since(self, guest, begin):
        lines = json_lines(self.lab.folder / "guests" / f"{guest}.side")
        return any(line.get("share") and line["monotonic_ns"] / 1e9 > begin for line in lines)

    def empty_copy(self, guest):
        """[host, pid] of its copy that has never run."""
        copies = self.lab.guest_processes().get(guest, [])
        lines = json_lines(self.lab.folder / "guests" / f"{guest}.jsonl")
        ran = [[line["host"], line["pid"]] for line in lines]
        return next((copy for copy in copies if copy not in ran), None)

    def inflict(self, strike, random):
        lab = self.lab
        if strike.do in aims.ORDERS:
            for drain in self.open_drains()[:1]:
                action = {"suspend": "pause"}.get(strike.do, strike.do)
                argument = random.choice(self.kind.caps) if action == "set-cap" else strike.seconds
                self.order(drain, action, argument)
        elif strike.do == "copy-dies":
            self.kill_empty_copy(strike)
        elif strike.do == "no-start":
            self.break_starts(strike, random)
        elif strike.do == "prune":
            lab.call("image prune", strike.guest, patience=3)
        else:
            targets = [self.find(replace(strike, target=one)) for one in strike.target.split("+")]
            with ThreadPoolExecutor() as pool:
                how = strike.seconds, strike.limit
                list(pool.map(lambda one: lab.strike(strike.do, one, *how), targets))

    def find(self, strike):
        if strike.target.startswith("lead of "):
            racks = (self.lab.call("status", patience=3)[1] or {}).get("racks", [])
            leaders = (
                r["leader"] for r in racks if strike.target.endswith(r["name"]) and r["leader"]
            )
            return next(leaders, "rack-lead")
        if strike.when in AFTER_THE_RESUME and strike.target in ("source", "destination"):
            lines = json_lines(self.lab.folder / "guests" / f"{strike.guest}.jsonl")
            return lines[-min(len(lines), 2 if strike.target == "source" else 1)]["host"]
        if strike.guest and strike.target == "source":
            return self.last_line(strike.guest)["host"]
        if strike.guest and strike.target == "destination":
            return (self.empty_copy(strike.guest) or ["destination"])[0]
        return strike.target

    def kill_empty_copy(self, strike):
        """Only before the source has answered its pause: later, the copy may be the guest."""
        copy, last = self.empty_copy(strike.guest), self.last_line(strike.guest)
        undecided = strike.when == "paused" or last["event"] != "pause"
        handed_over = strike.when in ("committed", *AFTER_THE_RESUME)
        if copy and copy[0] != last["host"] and undecided and not handed_over:
            at = time.monotonic()
            with suppress(ProcessLookupError):
                os.kill(copy[1], signal.SIGKILL)
                self.lab.note("faults", ["copy-dies", [copy[0]], at, time.monotonic()])
                self.lab.note("dead-copies", [strike.guest, copy[0], at])

    def break_starts(self, strike, random):
        hosts, begin = (
            random.sample(self.racks[strike.target], random.randint(2, 3)),
            time.monotonic(),
        )
        scripts = {
            host: self.lab.folder / "hosts" / host / "libvirt/etc/lab-incoming" for host in hosts
        }
        for host, script in scripts.items():
            note = f'echo "$(date +%s.%N) {host} $1" >>{self.lab.ours}/failed-starts'
            script.with_suffix(".new").write_text(f"{note}; {random.choice(FAILURES)}\n")
            script.with_suffix(".new").rename(script)
        time.sleep(strike.seconds)
        for script in scripts.values():
            script.unlink()
        self.lab.note("faults", ["no-start", hosts, begin, time.monotonic()])
