"""Rounds with what an operator's scripts, dashboards and browser do, under load and faults."""

import contextlib
import io
import json
import random
import re
import time
from pathlib import Path

import jsonschema
from browser import open_page
from https import EXACT_OPENAPI as OPENAPI

from .client import CAP, RACKS, now, thread
from .emulated import other_racks
from .intruders import MILD, Intruders


def schema_of(route):
    verb, path = route.partition("?")[0].split()
    for pattern, verbs in OPENAPI["paths"].items():
        if verb.lower() in verbs and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", pattern), path):
            content = verbs[verb.lower()]["responses"]["200"]["content"]
            return content.get("application/json", {}).get("schema")


class Operators(Intruders):
    def send(self, n, route, *more, **headers):
        status, reply = super().send(n, route, *more, **headers)
        if status == 200 and random.random() < 0.1 and (schema := schema_of(route)):
            errors = jsonschema.Draft202012Validator(OPENAPI | schema).iter_errors(reply)
            self.expect("F9", f"errors in the form of {route}", [], [e.message for e in errors])
        return status, reply

    def plan(self, rack, *options):
        words = ["drain", rack, "--dry-run", "--max-pause", "5s", *options]
        return self.cli("plan", *words, "--to", *other_racks(rack), places=[rack])

    def keep_out(self, places):
        self.drained |= set(places)
        self.cordon(places, True)

    def commands_that_wait(self):
        """Each `gangway drain` but the first joins, and each has to outlast the coordinators."""
        rack = self.by_load()[0]
        drain = self.begin_drain([rack], 15)

        def wait(n):
            file = self.lab.folder / f"report-{n}.json"
            words = ["drain", rack, "--report", file, "--to", *other_racks(rack)]
            call = self.cli("watch", *words, drain=drain)
            self.expect(
                "E4 E8", "the drain that was joined", drain, (call["reply"] or {}).get("id")
            )
            self.expect(
                "E11", "the report's drain", drain, json.loads(file.read_text())["drain"]["id"]
            )

        waiters = [thread(wait, n) for n in range(3)]
        time.sleep(2)
        self.storm(5, ["coordinator", "store-leader", "source"], [*MILD, "power-loss"], gap=6)
        self.steer(drain, "SET_CAP", CAP)
        for waiter in waiters:
            waiter.join()
        self.finish(drain)

    def empty_ids(self):
        """As from a script whose `drain --detach` was refused, so that it has no id."""
        rack = self.by_load()[0]
        self.await_drain(self.begin_drain(["c1"]))
        for verb in ("watch", "report"):
            status = self.cli("empty-id", "drains", verb, "")["status"]
            self.expect("E4", f'the status of `drains {verb} ""`', 2, status)
        self.cordon(["c1"], False)
        drain = self.begin_drain([rack], 10)
        self.expect(
            "F9",
            'the status of `drains resume ""`',
            2,
            self.cli("empty-id", "drains", "resume", "")["status"],
        )
        self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def deadlines(self):
        rack = self.by_load()[0]
        others = sorted(set(RACKS) - {rack})
        hopeless = ["--cap", "4Mbps", "--deadline", "2s", "--to", *others]
        self.expect(
            "E10", "a dry run that misses its deadline", 1, self.plan(rack, *hopeless)["status"]
        )
        status = self.cli("late-drain", "drain", rack, "--max-pause", "5s", *hopeless)["status"]
        self.expect(
            "E10",
            "a drain that would miss its deadline",
            [1, []],
            [status, self.status()["open_drains"]],
        )

        drain = self.begin_drain([rack], 4, others)
        plan = self.plan(rack, "--cap", "1Gbps", "--deadline", "5s")
        left = self.insist("watch", f"GET /v1/drains/{drain}", drain=drain)["reply"]
        if plan["ok"] and 8 * plan["reply"]["core_bytes"] / left["cap_bits_per_second"] > 10:
            what = "whether a command that would join a slow drain is said to meet its deadline"
            self.expect("E10", what, False, plan["reply"]["meets_deadline"])
        self.steer(drain, "SET_CAP", CAP)
        self.finish(drain)

    def obstacles(self):
        victim = next(vm for vm in self.vms() if vm["name"].startswith("web"))
        self.strike("partition", victim["host"])
        self.soon(30, lambda: not all(host["live"] for host in self.status()["hosts"]))
        plan = self.plan(victim["rack"])
        named = victim["name"] in str(plan["reply"] and plan["reply"]["obstacles"])
        self.expect("E10", "a dry run with a silent source", [3, True], [plan["status"], named])
        status = self.cli("doctor", "doctor", "--max-pause", "5s")["status"]
        self.expect("H9", "the doctor's status with a silent host", 3, status)

    def one_host_is_too_few(self):
        """The fourth host's cordon comes and goes."""
        source, _, target = self.by_load()
        self.keep_out([f"{target}-h0{n}" for n in (1, 2, 3)])
        drain = self.begin_drain([source], to=[target])
        time.sleep(12)
        self.steer(drain, "CANCEL")
        moved = self.await_drain(drain)["moves"]["committed"]
        self.expect("E13", "guests moved into a rack with one host", 0, moved)
        self.keep_out([target])
        still = set(self.cordon([target], False)["reply"]["still_cordoned"]) - {f"{target}-h04"}
        self.expect(
            "F7", "hosts that stay cordoned", [f"{target}-h0{n}" for n in (1, 2, 3)], sorted(still)
        )

    def no_room(self):
        """The host stays off, so its guests cannot simply start there again."""
        victim = next(vm for vm in self.vms() if vm["name"].startswith("alike"))
        find = lambda: next(vm for vm in self.vms() if vm["name"] == victim["name"])
        self.keep_out(RACKS)
        self.strike("power-loss", victim["host"])
        time.sleep(25)
        vm = find()
        self.expect(
            "C7",
            "a guest without room, and whether it says why",
            ["stopped", True],
            [vm["state"], bool(vm["last_error"])],
        )
        self.cordon(RACKS, False)
        self.expect(
            "C4 C7",
            "whether it runs once there is room",
            True,
            self.soon(40, lambda: find()["state"] == "running"),
        )

    def caps_of_racks(self):
        """The caps that another client keeps giving to r03 are too high to bind."""
        source = self.by_load()[0]
        target = self.random.choice([rack for rack in RACKS[:2] if rack != source])
        drain = self.begin_drain([source], to=[target])
        time.sleep(2)
        for rack in [target] + [source] * (source != "r03"):
            cap = self.random.choice((5, 6, 8)) * 10**6
            assert self.insist(
                "own-cap", f"PUT /v1/racks/{rack}/cap", {"cap_bits_per_second": cap}
            )["ok"]
            since = now()
            time.sleep(4)
            self.storm(4, ["coordinator", "rack-lead", "source", "destination"], MILD)
            self.saw("own-cap", rack=rack, cap=cap, since=since)
            self.cli("own-cap", "rack", "set-cap", rack, "none")
        self.finish(drain)

    def space_is_freed(self):
        self.imaged()
        self.rest()
        logs = lambda: [
            log
            for host in self.r["racks"]
            for log in Path(self.hosts[host]["data_dir"]).glob("vault/*.log")
        ]
        names = [vm["name"] for vm in self.vms()]
        assert logs()
        images = self.status()["images"]["images"]
        pruned = self.cli("prune", "image", "prune", "--all", names=names, age=0)["reply"]
        self.expect("D4", "the count of pruned images", images, pruned["images"])
        self.strike("kill", "coordinator", 2)
        self.strike("kill", self.random.choice(sorted(self.r["racks"])), 5)
        self.soon(120, lambda: not logs())
        self.expect("D5", "logs that are left without any image", [], list(map(str, logs())))

    def watch_the_page(self):
        # The page's proxy complains of each request that the page gives up.
        with contextlib.redirect_stderr(io.StringIO()), open_page(self.lab) as page:
            done = False

            def look():
                while not done:
                    begin = now()
                    with contextlib.suppress(Exception):
                        read = "return ['verdict', 'subtitle'].map(id => document.getElementById(id).textContent)"
                        verdict, subtitle = page.execute_script(read)
                        self.saw(
                            "page", begin=begin, verdict=verdict, drain=subtitle.partition(",")[0]
                        )
                    time.sleep(0.3)

            looker = thread(look)
            drain = self.begin_drain([rack := self.by_load()[0]], 20)
            self.storm(4, ["coordinator", "source", "destination"], MILD)
            self.await_drain(drain)
            time.sleep(8)
            self.strike(self.random.choice(("pause", "kill")), "store-quorum", 25)
            time.sleep(35)
            self.cordon([rack], False)
            time.sleep(22)
            done = True
            looker.join()
            errors = [e["message"] for e in page.get_log("browser") if e["source"] == "javascript"]
            self.expect("F12", "errors of the page's scripts", [], errors)
