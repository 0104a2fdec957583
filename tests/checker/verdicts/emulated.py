"""A lab of emulated guests, and the clients that keep it under load."""

import collections
import hashlib
import itertools
import json
import math
import random
import re
import subprocess
import time
import tomllib

from gangway_lab import tables
from harness import BIN, execute, scenario, vms, wait_for
from independent import similar

from .client import CAP, CONTROL, RACKS
from .recorder import Recorder


def other_racks(*places: str) -> list[str]:
    return [rack for rack in RACKS if rack not in places]


class Emulated(Recorder):
    """Twelve hosts with emulated guests, and a host for guests on each control host's machine."""

    @staticmethod
    def document(folder, seed):
        similar.PAGES, similar.IMAGES = 1536, 9
        similar.write_images(folder, seed)
        alike = {
            "name": "alike",
            "rack": "r01",
            "count": 8,
            "memory": "6MiB",
            "tenant": "acme",
            "image": f"{folder}/similar-{{n}}.raw",
            "dirty": "200kB/s",
        }
        families = [
            vms(count=6),
            vms("busy", 1, dirty="1MB/s"),
            vms("resident", 3, rack="r02"),
            alike,
        ]
        document = scenario(*families, hosts=(4, 4, 4), host_memory="80MiB", cap=f"{CAP}Mbps")
        document["core"]["tenants"] = "2Mbps"
        return document | {"seed": seed}

    def create(self, name, host=None, group=""):
        spec = json.loads(
            self.lab.layout.guest_spec("web-0001").read_text().replace("web-0001", name)
        )
        spec["vms"]["memory"], spec["number"] = 4 << 20, 100 + next(self.numbers)
        if not (file := self.lab.layout.guest_spec(name)).exists():
            file.write_text(json.dumps(spec))
        definition = {
            "name": name,
            "group": group,
            "emulated": {"arguments": ["--spec", str(file)]},
        }
        if random.random() < 0.5:
            return self.insist(
                "create",
                "POST /v1/vms",
                {
                    "vms": [
                        {"definition": definition | {"memory_bytes": 4 << 20}, "host": host or ""}
                    ]
                },
                patience=70,
                name=name,
                host=host,
            )
        toml = self.lab.folder / f"{name}.toml"
        toml.write_text(
            tables.dumps(
                {"vm": [definition | {"memory": "4MiB", "host": host, "group": group or None}]}
            )
        )
        return self.cli("create", "vm", "create", toml, name=name, host=host)

    def delete(self, name):
        return self.either(
            "delete", ["vm", "delete", name], "POST /v1/vms/delete", {"names": [name]}, name=name
        )

    def lowest_cap(self, places):
        """In Mbps, with a tenth more for the store's growth until the drain is asked for."""
        body = {"places": places, "cap_bits_per_second": 2 * 10**6}
        error = self.insist("too-low", "POST /v1/drains", body)["reply"]["error"]
        least, unit = re.search(r"the least is ([\d.]+) ([MG])bps", error).groups()
        return math.ceil(1.1 * float(least) * (1000 if unit == "G" else 1))

    def begin_drain(self, places, mbps=CAP, to=(), **more):
        """A rack with a control host refuses a cap as low as CAP (docs/cap.md). So its drain has
        the lowest that it accepts, and any other leaves it out. No guest would fit there."""
        if self.r["members"].keys() & places:
            return super().begin_drain(places, self.lowest_cap(places), to, **more)
        return super().begin_drain(places, mbps, to or other_racks(*places), **more)

    def prepare(self):
        self.numbers, self.extras = itertools.count(1), []
        lab = self.lab
        for n, control in enumerate(CONTROL, 1):
            name, home = f"c{n}-h01", lab.folder / f"c{n}"
            execute(
                "gangway",
                "certs",
                "issue",
                lab.layout.certificates,
                "--role",
                "host",
                "--rack",
                f"c{n}",
                name,
            )
            config = tomllib.loads(lab.layout.host("r01-h01").config.read_text())
            config |= {
                "name": name,
                "rack": f"c{n}",
                "address": f"{self.hosts[control]['address']}:7555",
                "memory": "1MiB",
                "data_dir": home / "data",
                "run_dir": home / "run",
                "boot_id_file": "/proc/sys/kernel/random/boot_id",
                "log": {},
            }
            config["tls"] |= {
                "certificate": lab.layout.certificates / f"{name}.pem",
                "key": lab.layout.certificates / f"{name}.key",
            }
            home.mkdir()
            (home / "host.toml").write_text(tables.dumps(config))
            line = [
                "ip",
                "netns",
                "exec",
                self.hosts[control]["netns"],
                BIN / "gangwayd",
                "--config",
                home / "host.toml",
            ]
            self.daemons.append(
                subprocess.Popen(line, stderr=open(home / "log", "w"), stdout=subprocess.DEVNULL)
            )
            self.r["members"][f"c{n}"] = control
        wait_for(
            lambda: time.sleep(0.3)
            or sum(
                host["live"] for host in json.loads(lab.gangway("host", "list", "--json").stdout)
            )
            == 15,
            60,
        )
        self.r["group_rules"] = {
            "apart": dict(separate=True, moving=1),
            "pairs": dict(separate=False, moving=2),
        }
        lab.gangway("group", "set", "apart", "--separate-hosts", "--max-moving", "1")
        lab.gangway("group", "set", "pairs", "--max-moving", "2")
        for n in (1, 2, 3):
            self.create(f"apart-{n}", f"r01-h0{n}", "apart")
        for n in (1, 2, 3, 4):
            self.create(f"pairs-{n}", f"r0{1 + n % 2}-h0{n}", "pairs")
        self.writers()

    def writers(self):
        """Each setting has one writer, who repeats a request until it is answered."""
        values, apart, spare = (
            itertools.count(1000),
            itertools.cycle((True, False)),
            itertools.cycle((True, False)),
        )

        def rule(field, option, text):
            def set_rule():
                value = (
                    next(apart)
                    if field == "separate_hosts"
                    else next(values) * (1000 if field == "max_pause_us" else 1)
                )
                self.either(
                    "group",
                    ["group", "set", "g", *text(option, value)],
                    "PATCH /v1/groups/g",
                    {field: value},
                    group="g",
                    fields={field: value},
                )

            return set_rule

        def replace_group():
            if random.random() < 0.3:
                return self.insist(
                    "group", "DELETE /v1/groups/whole", group="whole", fields={"max_moving": 0}
                )
            fields = {"max_moving": next(values)}
            self.insist("group", "PUT /v1/groups/whole", fields, group="whole", fields=fields)

        def set_cap():
            value = next(values)
            self.either(
                "rack-cap",
                ["rack", "set-cap", "r03", f"{value}Mbps"],
                "PUT /v1/racks/r03/cap",
                {"cap_bits_per_second": value * 10**6},
                rack="r03",
                cap=value * 10**6,
            )

        def cordon_spares():
            self.cordon([f"{rack}-h04" for rack in RACKS], next(spare))

        def come_and_go():
            if len(self.extras) > 2:
                name = self.extras.pop(0)
                self.delete(name)
            else:
                name = f"extra-{next(self.numbers)}"
                self.extras.append(name)
                self.create(name, random.choice([None, *self.r["racks"]]))

        def export():
            if names := [vm["name"] for vm in self.vms() if vm["image_hosts"]]:
                name, file = random.choice(names), self.lab.folder / "exported"
                if random.random() < 0.5:
                    return self.insist(
                        "export", f"GET /v1/vms/{name}/image", patience=30, name=name
                    )
                self.cli(
                    "export",
                    "vm",
                    "export-image",
                    name,
                    file,
                    read=lambda: {"sha256": hashlib.sha256(file.read_bytes()).hexdigest()},
                    name=name,
                )

        def prune():
            names = [vm["name"] for vm in self.vms() if vm["name"].startswith(("web", "extra"))]
            names, age = random.sample(names, min(2, len(names))), random.choice((0, 10, 60))
            body = {"guests": names} | ({"older_than_seconds": age} if age else {})
            self.either(
                "prune",
                ["image", "prune", *names, *(["--older-than", f"{age}s"] if age else [])],
                "POST /v1/images/prune",
                body,
                names=names,
                age=age,
            )

        def refused():
            """None of these may change anything. The other rules would notice."""
            route, body = random.choice(
                [
                    ("POST /v1/cordons", {"places": ["r02-h01", "nowhere"], "cordoned": True}),
                    ("POST /v1/vms/delete", {"names": ["busy-0001"], "force": True}),
                    ("POST /v1/images/prune", {"guests": ["busy-0001", "nobody"]}),
                    ("POST /v1/images/prune", {}),
                    ("POST /v1/drains", {"places": ["r02", "nowhere"]}),
                    ("POST /v1/drains", {"places": ["r03"], "cap_bits_per_second": 1}),
                    ("PATCH /v1/groups/g", {"max_moving": 7, "colour": 1}),
                    ("POST /v1/vms/reboot", {"names": ["nobody"]}),
                ]
            )
            self.insist("refused", route, body, route_=route, body_=body)

        def dry_run():
            rack = random.choice(RACKS)
            options = ["--dry-run", "--max-pause", "5s", "--to", *other_racks(rack)]
            self.cli("plan", "drain", rack, *options, places=[rack])

        self.forever(rule("max_moving", "--max-moving", lambda option, value: [option, value]), 0.7)
        self.forever(
            rule(
                "max_pause_us", "--max-pause", lambda option, value: [option, f"{value // 1000}ms"]
            ),
            0.7,
        )
        self.forever(
            rule(
                "separate_hosts",
                "",
                lambda _, value: ["--separate-hosts" if value else "--no-separate-hosts"],
            ),
            0.7,
        )
        for step, gap in (
            (replace_group, 1),
            (set_cap, 1),
            (cordon_spares, 3),
            (come_and_go, 2),
            (export, 3),
            (prune, 6),
            (refused, 2),
            (dry_run, 6),
        ):
            self.forever(step, gap)

    def by_load(self):
        counts = collections.Counter(vm["rack"] for vm in self.vms())
        return sorted(RACKS, key=lambda rack: -counts[rack])

    def finish(self, *drains):
        """Switches off what is called safe."""
        for drain in drains:
            if (
                (end := self.await_drain(drain))
                and end["safe_to_switch_off"]
                and self.random.random() < 0.5
            ):
                for place in end["places"]:
                    self.strike("power-loss", place)
