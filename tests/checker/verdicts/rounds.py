"""Rounds of requests and faults for emulated guests."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

from .client import CAP, CONTROL, RACKS, now, thread
from .emulated import Emulated


class Rounds(Emulated):
    """Each public method but await_store() and imaged() is a round."""

    def steered(self):
        """No fault at all."""
        rack = self.by_load()[0]
        drain = self.begin_drain([rack], 20)
        for _ in range(self.random.randint(4, 8)):
            time.sleep(self.random.uniform(0.4, 2.5))
            action = self.random.choice(("PAUSE", "PAUSE", "PAUSE", "SET_CAP", "again", "CANCEL"))
            if action == "again":
                drain = self.begin_drain([rack], 30) or drain
                continue
            self.steer(drain, action, self.random.choice((10, 20, 30)) * (action == "SET_CAP"))
            if action == "PAUSE":
                time.sleep(self.random.uniform(0, 2))
                self.steer(drain, "RESUME")
            elif action == "CANCEL":
                self.await_drain(drain)
                drain = self.begin_drain([rack], 20)
        self.steer(drain, "SET_CAP", CAP)
        self.await_drain(drain)

    FAULTS = [
        "kill",
        "pause",
        "partition",
        "one-way",
        "power-loss",
        "power-loss",
        "wipe",
        "stale-disk",
    ]

    def storm_of_hosts(self):
        drain = self.begin_drain([self.by_load()[0]], 20)
        self.storm(
            7,
            [
                "source",
                "destination",
                "destination",
                "holder",
                "rack-lead",
                "coordinator",
                *RACKS[1:],
                *self.random.sample(sorted(self.r["racks"]), 3),
            ],
            self.FAULTS,
        )
        self.finish(drain)

    def storm_of_control(self):
        drain = self.begin_drain([self.by_load()[0]], 10)

        def meddle():
            for action in ("PAUSE", "RESUME") * 4:
                time.sleep(random.uniform(0.5, 5))
                self.steer(drain, action)

        meddler = thread(meddle) if drain else None
        self.storm(
            9,
            ["coordinator", "coordinator", "coordinator", "store-leader", "store-quorum", *CONTROL],
            self.FAULTS,
            gap=8,
        )
        if drain:
            meddler.join()
            self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def overlapping(self):
        first, second, _ = self.by_load()
        shapes = [[first], [f"{first}-h01"], [second], [f"{second}-h02", f"{first}-h02"]]
        drains = []
        for places in self.random.sample(shapes, 3):
            drains.append(self.begin_drain(places, self.random.choice((15, 25, CAP))))
            time.sleep(self.random.uniform(0, 2))
        if (victim := self.random.choice(drains)) and self.random.random() < 0.6:
            self.steer(victim, "CANCEL")
        if self.random.random() < 0.5:
            self.storm(
                3,
                ["coordinator", "source", "destination", "rack-lead"],
                ["kill", "pause", "partition"],
            )
        self.finish(*drains)

    def blackout(self):
        drain = self.begin_drain([self.by_load()[0]])
        time.sleep(self.random.uniform(2, 7))
        for each in [thread(self.strike, "power-loss", target) for target in RACKS + CONTROL]:
            each.join()
        time.sleep(2)
        self.lab.command("undo")
        self.finish(drain)

    def create_on_a_dead_host(self):
        for delay in (0, self.random.uniform(0.5, 3), 8):
            host = f"{self.random.choice(RACKS)}-h0{self.random.randint(1, 3)}"
            self.strike("power-loss", host)
            time.sleep(delay)
            name = f"orphan-{next(self.numbers)}"
            self.create(name, host)["args"]["host_is_off"] = True
            self.lab.command("undo")
            self.delete(name)
            time.sleep(4)

    def imaged(self):
        """Guests that have images. It makes some if need be."""
        if not (
            found := [
                vm
                for vm in self.vms()
                if vm["image_hosts"] and vm["name"].startswith(("alike", "busy"))
            ]
        ):
            self.await_drain(self.begin_drain([rack := self.by_load()[0]]))
            self.cordon([rack], False)
            found = [vm for vm in self.vms() if vm["image_hosts"]]
        return found

    def slow_drain_and_power_loss(self):
        victim = self.random.choice(self.imaged())
        # Only racks without a control host accept so low a cap.
        drain = self.begin_drain([victim["rack"]], 2, sorted(set(RACKS) - {victim["rack"]}))
        time.sleep(2)
        if self.random.random() < 0.5:
            self.steer(drain, "PAUSE")
        self.strike("power-loss", victim["host"])
        began = now()
        time.sleep(10)
        while now() < began + 100 and any(
            vm["state"] != "running" or vm["host"] == victim["host"] for vm in self.vms()
        ):
            time.sleep(1)
        self.steer(drain, "SET_CAP", CAP)
        self.steer(drain, "RESUME")
        self.lab.command("undo")
        self.finish(drain)

    def every_replica_lost(self):
        victim = self.random.choice(self.imaged())
        hosts = sorted({victim["host"], *victim["image_hosts"]})
        if self.random.random() < 0.5:
            for host in victim["image_hosts"]:
                self.strike("pause", host)
                self.r["own_faults"].append(
                    dict(do="corrupt", hosts=[host], begin=now(), end=now())
                )
                for log in (Path(self.hosts[host]["data_dir"]) / "vault").glob("*.log"):
                    with open(log, "r+b") as file:
                        file.write(bytes(log.stat().st_size))
                        os.fsync(file.fileno())
            self.strike("power-loss", victim["host"])
            self.lab.command("undo", "pause")
        else:
            for each in [thread(self.strike, "wipe", host) for host in hosts]:
                each.join()
        time.sleep(self.random.choice((0.5, 12)))
        self.lab.command("undo")
        time.sleep(20)

    def members_down(self):
        for _ in range(3):
            first, second, _ = self.random.sample(sorted(self.r["members"]), 3)
            do = self.random.choice(
                ("kill", "pause", "partition", "power-loss", "wipe", "stale-disk")
            )
            drain = self.begin_drain([first])
            self.await_drain(drain, 60)
            mbps = self.lowest_cap([second])
            words = ["drain", second, "--detach", "--cap", f"{mbps}Mbps"]
            self.cli("drain", *words, places=[second], cap=mbps * 10**6, to=[])
            self.drained.add(second)
            self.cordon([second], False)
            self.strike(do, self.r["members"][second], 8)
            for _ in range(28 if drain else 0):
                self.either(
                    "watch", ["drains", "watch", drain], f"GET /v1/drains/{drain}", drain=drain
                )
                time.sleep(0.5)
            self.cordon([first], False)
            self.await_store()

    def severed_links(self):
        source = self.by_load()[0]
        drain, cuts = self.begin_drain([source], 15), []
        for _ in range(6):
            time.sleep(self.random.uniform(0.5, 6))
            one, other = (
                sorted(host for host, its in self.r["racks"].items() if its == rack)
                for rack in self.random.sample(RACKS, 2)
            )
            leader = [self.insist("status", "GET /v1/status")["reply"]["coordinator"]]
            rest = [each for each in CONTROL if each not in leader]
            ends = self.random.choice(
                [
                    (one, other),
                    (one[:1], other),
                    (one[:2], one[2:]),
                    (one[:1], one[1:2]),
                    (one, CONTROL),
                    (one[:1], CONTROL),
                    (leader, one),
                    (leader, one + other),
                    (leader, rest),
                    (leader, rest),
                    (leader, rest[:1]),
                ]
            )
            cuts.append(thread(self.sever, *ends, self.random.uniform(2, 20)))
        for cut in cuts:
            cut.join()
        self.finish(drain)

    def old_disks(self):
        """A holder goes back to a moment in the middle of the drain, and then the other holder loses power."""
        source, target, _ = self.by_load()
        drain = self.begin_drain([source], 30, [target])
        time.sleep(self.random.uniform(1, 6))
        first, second = self.random.sample([f"{target}-h0{n}" for n in (1, 2, 3)], 2)
        self.snapshot(first)
        if self.random.random() < 0.5:
            self.await_drain(drain)
        time.sleep(self.random.uniform(1, 4))
        self.strike("stale-disk", first, self.random.uniform(0.3, 3))
        time.sleep(self.random.uniform(0, 5))
        self.strike("power-loss", second, self.random.uniform(0.3, 8))
        time.sleep(9)
        self.finish(drain)

    def store_disks(self):
        """Each member in turn loses its disk or gets an old one, and another fails while it catches up."""
        drain = self.begin_drain([self.by_load()[0]], 10)
        for member in self.random.sample(CONTROL, 3):
            self.snapshot(member)
            time.sleep(2)
            lagging, other = self.random.sample([each for each in CONTROL if each != member], 2)
            self.strike(self.random.choice(("partition", "kill")), lagging)
            time.sleep(4)  # the others decide things that it does not hear of
            self.strike(self.random.choice(("wipe", "stale-disk")), member)
            self.strike(self.random.choice(("partition", "pause", "power-loss")), other, 9)
            self.lab.command("undo", "partition", lagging)
            self.lab.command("undo", "kill")
            for do in ("wipe", "stale-disk"):
                self.lab.command("undo", do)
            time.sleep(10)
            self.await_store()
        self.finish(drain)

    def await_store(self):
        deadline = now() + 120
        while now() < deadline:
            call = self.insist("status", "GET /v1/status")
            if (
                call["ok"]
                and not call["reply"]["unconfirmed"]
                and all(m["healthy"] and not m["learner"] for m in call["reply"]["store"])
            ):
                return
            time.sleep(1)

    def guests_die(self):
        """One process of a moving guest is killed, at either end."""
        drain = self.begin_drain([self.by_load()[0]], 20)
        for _ in range(8):
            time.sleep(self.random.uniform(0.3, 1.5))
            if doubled := [
                copies for copies in self.inventory()["processes"].values() if len(copies) > 1
            ]:
                host, pid = self.random.choice(self.random.choice(doubled))
                self.r["own_faults"].append(
                    dict(do="guest-dies", hosts=[host], begin=now(), end=now() + 0.2)
                )
                with contextlib.suppress(OSError):
                    if (
                        str(self.lab.layout.guests).encode()
                        in Path(f"/proc/{pid}/cmdline").read_bytes()
                    ):
                        os.kill(pid, signal.SIGKILL)
        self.finish(drain)

    def long_history(self):
        """The drain that made an image is forgotten. The image must not be."""
        victim = self.random.choice(self.imaged())
        self.rest()
        self.quiet.clear()
        for _ in range(23):
            self.await_drain(self.begin_drain(["c1"]))
            self.cordon(["c1"], False)
        time.sleep(12)
        self.strike("kill", "coordinator", 1)
        self.strike("power-loss", victim["rack"], 3)
        time.sleep(5)

    def hung_destination(self):
        source, target, _ = self.by_load()
        drain = self.begin_drain([source], 20, [target])
        time.sleep(self.random.uniform(1, 3))
        for n in self.random.choice(([1], [1, 2], [1, 2, 3, 4])):
            self.freeze(f"{target}-h0{n}")
        self.await_drain(drain, 290)
        self.thaw()
        self.finish(drain)
