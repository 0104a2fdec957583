"""Drains a lab round after round, with clients at work and faults striking, and records it all.

A round ends as a maintenance window does: the drained places are switched off. Then the cluster
is given time to come to rest, its state is written down, and the places are uncordoned.
"""

import fcntl
import json
import os
import shutil
import signal
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from random import Random

from . import plan as plans
from . import similar
from .lab import Lab, Unsupported
from .record import json_lines
from .watch import watch_uplinks, watch_writers

PATIENCE = 120  # seconds, for anything that must come about once the faults are over


class Stuck(Exception):
    """The cluster did not do what it must, and the campaign cannot go on."""


def await_true(what, condition):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Stuck(f"{PATIENCE} s after the last fault, still waiting for {what}")
        time.sleep(0.3)
    return result


def run(folder, seed, rounds, exports=2, kind=plans.KINDS["small"], player=None):
    """Leaves the record in `folder`. The first round, and every fifth, has no fault."""
    if os.geteuid():
        raise Unsupported("reading the uplinks' counters needs root")
    lab = Lab(folder)
    scenario = Path(__file__).with_name("clusters") / f"{kind.cluster or kind.name}.toml"
    inputs = Path(tempfile.mkdtemp(prefix="gangway-checker-"))
    try:
        if kind.cluster == "evidence":
            similar.write_images(inputs, seed)
        scenario = shutil.copy(scenario, inputs)
        lab.command("up", scenario, "--seed", str(seed), "--witness", check=True)
        layout = lab.layout()
        if layout["unmeasured"] or layout["uplinks"][0]["netns"].startswith("/"):
            raise Unsupported(f"the lab lacks its namespaces or disks: {layout['unmeasured']}")
        lab.ours.mkdir()
        offset = time.time() - time.monotonic()
        lab.note("facts", {"default_cap": kind.mbps * 1e6, "unix_offset": offset})
        (player or Campaign)(lab, kind, seed, exports).run(rounds)
    finally:
        lab.command("down")
        shutil.rmtree(inputs)


class Campaign:
    def __init__(self, lab, kind, seed, exports):
        self.lab, self.kind, self.seed, self.exports = lab, kind, seed, exports
        self.hard = bool(kind.tight_pauses)
        self.racks = {}
        for host in lab.layout()["hosts"]:
            self.racks.setdefault(host["rack"], []).append(host["name"])
        self.extras = 0

    def run(self, rounds):
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            watchers = [pool.submit(w, self.lab, stop) for w in (watch_uplinks, watch_writers)]
            try:
                self.lab.call("group set", "pair", "--separate-hosts", "--max-moving", 1)
                for name in ("pair-1", "pair-2"):
                    self.lab.call("vm create", self.define(name, 'rack = "r01"\ngroup = "pair"'))
                for group, limit in self.kind.group_pauses:
                    self.lab.call("group set", group, "--max-pause", f"{limit}ms")
                    keys = f'rack = "r01"\ngroup = "{group}"'
                    self.lab.call("vm create", self.define(f"{group}-1", keys))
                vms = self.rest()
                for number in range(rounds):
                    random = Random(f"{self.seed}/{number}" + self.hard * self.kind.name)
                    plan = self.draw(random, vms, calm=number % 5 == 0)
                    self.lab.note("plans", [time.monotonic(), asdict(plan)])
                    vms = self.play(plan, random)
            except Stuck as stuck:
                self.lab.note("troubles", [time.monotonic(), str(stuck)])
                self.lab.call("status")
                self.ask_for_history()
            finally:
                stop.set()
            for watcher in watchers:
                watcher.result()

    def draw(self, random, vms, calm):
        plan = plans.draw(random, self.kind, self.racks, vms, calm)
        if self.hard:
            plans.harden(random, self.kind, self.racks, vms, plan, calm)
        return plan

    def define(self, name, keys=""):
        files = self.lab.folder / "guests" / name
        spec = {"seed": self.seed, "name": name, "witness": True, "log": f"{files}.jsonl"}
        spec.update(side_log=f"{files}.side", counter=f"{files}.counter")
        spec.update(vms={"name": name, "memory": 2 << 20, "dirty": 100_000})
        Path(f"{files}.spec.json").write_text(json.dumps(spec))
        arguments = json.dumps(["--spec", f"{files}.spec.json"])
        definition = self.lab.ours / f"{name}.toml"
        definition.write_text(
            f'[[vm]]\nname = "{name}"\nmemory = "2MiB"\n{keys}\n'
            f"emulated = {{ arguments = {arguments} }}\n"
        )
        return definition

    def play(self, plan, random):
        lab, drained, stop = self.lab, threading.Event(), threading.Event()
        with ThreadPoolExecutor(32) as pool:
            chores = (self.look, self.look, self.churn)
            clients = [pool.submit(chore, Random(random.random()), stop) for chore in chores]
            if self.hard:
                clients += [pool.submit(self.pester, number, stop) for number in range(3)]
            try:
                drains = [pool.submit(self.drain, *drain) for drain in plan.drains]
                others = [pool.submit(self.strike, strike, drained) for strike in plan.strikes]
                others.append(pool.submit(self.steer, plan.steering, Random(random.random())))
                ended = [drain.result() for drain in drains]
                drained.set()
                for other in others:
                    other.result()
            finally:
                drained.set()
                stop.set()
            for client in clients:
                client.result()

        safe = {
            place for drain in ended if drain["safe_to_switch_off"] for place in drain["places"]
        }
        vms = lab.call("vm list")[1]
        if plan.restore and vms:
            lab.strike("power-loss", Counter(vm["rack"] for vm in vms).most_common(1)[0][0])
        if plan.blackout:
            with ThreadPoolExecutor(8) as pool:
                everything = [*self.racks, *plans.CONTROL_HOSTS]
                list(pool.map(lambda place: lab.strike("power-loss", place), everything))
        lab.command("undo", check=True)
        await_true("the cluster to heal", self.healthy)
        # Nothing that is needed remains there, so any image can be read while they are off.
        for place in sorted(safe):
            lab.strike("power-loss", place)
        vms = await_true("a list", lambda: lab.call("vm list")[1])
        saved = [vm for vm in vms if vm["image_hosts"]]
        begin = time.monotonic()
        # Only a few, since they go at the cap: first those of guests that ran in those places.
        random.shuffle(saved)
        saved.sort(key=lambda vm: not self.has_left(vm["name"], safe))
        if self.hard:
            saved.sort(key=lambda vm: vm["memory_bytes"] <= 16 << 20)
        for vm in saved[: self.exports]:
            lab.export(vm)
        exports = [begin, time.monotonic()]
        lab.command("undo", check=True)
        vms = self.rest(exports)
        places = [place for _, places, _ in plan.drains for place in places]
        await_true("uncordon", lambda: lab.call("uncordon", *places)[0] == 0)
        if self.hard:  # otherwise the next round begins while they are on their way
            await_true("off-rack copies to come home", self.none_off_rack)
            lab.note("homecomings", [time.monotonic(), await_true("a list", self.running)])
        return vms

    def none_off_rack(self):
        status = self.lab.call("status")[1]
        return status and not status["images"]["off_rack"]

    def has_left(self, guest, places):
        """Whether its last pause was in one of them."""
        log = json_lines(self.lab.folder / "guests" / f"{guest}.jsonl")
        hosts = [line["host"] for line in log if line["event"] == "pause"]
        return bool(hosts) and any(hosts[-1] in self.racks.get(p, [p]) for p in places)

    def drain(self, delay, places, options):
        """Gives the command, detaches, and then repeats it until it says how the drain ended."""
        time.sleep(delay)
        command = ("drain", *places, *options)
        started = await_true("a drain to start", lambda: self.lab.call(*command, "--detach")[1])
        status, reply = self.lab.call(*command, patience=self.kind.patience)
        if status is None:
            raise Stuck(f"the drain of {places} has not ended after {self.kind.patience} s")
        if reply is None:  # it found no coordinator for a minute

            def end():
                reply = self.lab.call("drains watch", started["id"])[1]
                return reply and reply["state"] == "FINISHED" and reply

            reply = await_true(f"the end of {started['id']}", end)
        return reply

    def open_drains(self):
        drains = self.lab.call("drains list")[1] or []
        return [drain["id"] for drain in drains if drain["state"] != "FINISHED"]

    def steer(self, steering, random):
        for delay, action, argument in steering:
            time.sleep(delay)
            drains = self.open_drains()
            if not drains:
                return
            self.order(random.choice(drains), action, argument)

    def order(self, drain, action, argument):
        lab = self.lab
        if action == "pause":
            lab.call("drains pause", drain)
            time.sleep(argument)
            await_true(
                f"{drain} to resume",
                lambda: lab.call("drains resume", drain)[0] == 0 or drain not in self.open_drains(),
            )
        elif action in ("set-cap", "set-cpu"):
            lab.call(f"drains {action}", drain, argument)
        elif action == "rack-cap":
            lab.call("rack set-cap", argument, f"{self.kind.mbps // 2}Mbps")
            time.sleep(5)
            await_true("set-cap", lambda: lab.call("rack set-cap", argument, "none")[0] == 0)
        else:
            lab.call("drains cancel", drain)

    def strike(self, strike, drained):
        if not strike.guest:
            if not drained.wait(strike.when):
                self.lab.strike(strike.do, strike.target, strike.seconds)
            return
        self.answer_late(strike, drained)
        if not strike.do:
            return
        moment = "pause" if strike.when == "paused" else "resume"
        with self.held(strike.guest, moment, drained) as caught:
            if caught:
                log = self.lab.folder / "guests" / f"{strike.guest}.jsonl"
                hosts = {"source": json_lines(log)[-1]["host"]}
                copies = self.lab.guest_processes().get(strike.guest, [])
                hosts.update({"destination": h for h, _ in copies if h != hosts["source"]})
                self.lab.strike(strike.do, hosts.get(strike.target, strike.target), strike.seconds)

    def answer_late(self, strike, drained):
        for seconds in strike.late:
            with self.held(strike.guest, "pause", drained) as caught:
                if caught:
                    begin = time.monotonic()
                    time.sleep(seconds)
                    self.lab.note("late-answers", [strike.guest, begin, time.monotonic()])

    @contextmanager
    def held(self, guest, moment, drained):
        """Keeps the guest at a gate (lab/guest/README.md). False if the drains ended first."""
        gate = self.lab.folder / "guests" / f"{guest}.jsonl.hold-{moment}"
        with open(self.lab.ours / gate.name, "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            os.rename(lock.name, gate)
            while not gate.stat().st_size and not drained.wait(0.01):
                pass
            caught, begin = bool(gate.stat().st_size), time.monotonic()
            yield caught
            gate.unlink()
            if caught:
                self.lab.note("holds", [guest, begin, time.monotonic()])

    def look(self, random, stop):
        while not stop.wait(random.uniform(0.1, 0.6)):
            vms = self.lab.call("vm list", patience=15)[1]
            for drain in self.open_drains():
                self.lab.call("drains report", drain, patience=15)
            if vms and random.random() < 0.1:
                self.lab.export(random.choice(vms), patience=15)

    def pester(self, number, stop):
        """Asks one control host first, so that a coordinator is still asked once it is replaced."""
        config = self.lab.config_beginning_with(number)
        while not stop.is_set():
            for verb in ("drains list", "vm list", "status"):
                self.lab.call(verb, patience=1.5, config=config)
                stop.wait(0.2)

    def churn(self, random, stop):
        """Creates guests, deletes them, and prunes images."""
        while not stop.wait(random.uniform(1, 3)):
            vms = [vm["name"] for vm in self.lab.call("vm list")[1] or []]
            extras = [name for name in vms if name.startswith("extra")]
            if self.hard:  # the large guests' images are to be exported and restored
                vms = [name for name in vms if not name.startswith(("heavy", "linux"))]
            if vms and random.random() < 0.2:
                self.lab.call("image prune", random.choice(vms))
            elif len(extras) > random.randrange(5):
                self.lab.call("vm delete", random.choice(extras))
            else:
                self.extras += 1
                self.lab.call("vm create", self.define(f"extra-{self.extras}"))

    def healthy(self):
        self.lab.start_stopped_domains()
        status = self.lab.call("status")[1]
        return (
            status
            and all(member["healthy"] and not member["learner"] for member in status["store"])
            and len(status["store"]) == len(plans.CONTROL_HOSTS)
            and all(host["live"] for host in status["hosts"])
            and not status["open_drains"]
            and not status["images"]["under_replicated"]
            and not status["images"]["unreachable"]
            and self.running()
        )

    def running(self):
        """The list of guests, if each has one process, which runs where the list says."""
        vms, processes = self.lab.call("vm list")[1] or [], self.lab.guest_processes()
        for vm in vms:
            last = (json_lines(self.lab.folder / "guests" / f"{vm['name']}.jsonl") or [{}])[-1]
            expected = [[vm["host"], last.get("pid")]]
            if processes.pop(vm["name"], []) != expected or last["event"] == "pause":
                return None
        domains = {file.stem for file in self.lab.folder.glob("guests/linux*.jsonl")}
        running = {vm["name"] for vm in vms if vm["state"] == "running"}
        return not processes and len(running) == len(vms) and domains <= running and vms

    def ask_for_history(self):
        for drain in self.lab.call("drains list")[1] or []:
            self.lab.call("drains report", drain["id"])
        self.lab.call("events", "--limit", 10000)

    def rest(self, exports=None):
        lab = self.lab
        vms = await_true("the cluster to heal", self.healthy)
        begin, processes = time.monotonic(), lab.guest_processes()

        def proved(name):
            lines = json_lines(lab.folder / "guests" / f"{name}.side")
            return any(n["event"] == "proof" and n["monotonic_ns"] / 1e9 > begin for n in lines)

        real = {name: len(lab.verdicts(name)) for name in processes if name.startswith("linux")}
        emulated = processes.keys() - real.keys()
        for name in emulated:
            os.kill(processes[name][0][1], signal.SIGUSR1)
        await_true("the guests' proofs", lambda: all(map(proved, emulated)))
        for name, before in real.items():
            await_true(f"{name} to check its work", lambda: len(lab.verdicts(name)) > before + 1)
            lab.note("proofs", [name, time.monotonic(), "FAILED" not in lab.verdicts(name)])
        self.ask_for_history()
        layout = lab.layout()
        daemons = {host["name"]: host["pid"] for host in layout["hosts"] + layout["control_hosts"]}
        alive = {name: pid for name, pid in daemons.items() if Path(f"/proc/{pid}").exists()}
        state = dict(at=begin, vms=vms, processes=processes, daemons=alive, exports=exports)
        lab.note("rests", dict(state, definitions=lab.definitions() if real else {}))
        return vms
