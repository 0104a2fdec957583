"""A lab of domains. Each has an owner who uses `virsh` on it, while drains run and faults strike."""

import collections
import contextlib
import itertools
import json
import random
import re
import subprocess
import time

import libvirt
from domains import disk, xml
from harness import wait_for
from virt import Hosts, cluster, qemu_processes

from .client import CAP, RACKS, now, thread
from .recorder import Recorder


class Domains(Recorder):
    NAMES = [f"dom-{n}" for n in range(1, 9)]
    HOSTS = (2, 2)
    MBPS = 10  # its drains' cap
    OWNERS_CHANGE = ("state", "place", "autostart", "title", "tenant")

    @classmethod
    def document(cls, folder, seed):
        document = cluster(hosts=cls.HOSTS, user="root", cap=f"{CAP}Mbps")
        del document["vms"]
        document["core"]["tenants"] = "2Mbps"
        return document | {"seed": seed}

    def virsh(self, host, *words):
        try:
            done = subprocess.run(
                ["virsh", "-c", self.hosts[host]["libvirt_uri"], *words],
                capture_output=True,
                text=True,
                timeout=90,
            )
        except subprocess.TimeoutExpired:
            return None, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def witness(self, name):
        """Has the lab's probe in QEMU log each run of that domain, and the hash of its memory."""
        spec = dict(seed=1, name=name, number=1, log=str(self.lab.layout.guest_log(name)))
        spec |= dict(witness=True, vms=dict(name=name, memory=32 << 20))
        self.lab.layout.guest_spec(name).write_text(json.dumps(spec))

    def definition(self, n, name):
        image = self.lab.layout.guests / f"{name}.disk"
        image.write_bytes(bytes(1 << 16))
        return xml(name, devices=disk(image) if n < 3 else "")

    def prepare(self):
        self.r |= dict(acts=[], doubles=[], domains={}, present=[])
        self.meant = dict.fromkeys(self.NAMES, "running")
        hosts, self.numbers = Hosts(self.lab), itertools.count(1)
        self.uris = hosts.uris
        for n, name in enumerate(self.NAMES):
            self.witness(name)
            domain = hosts.connection(f"r01-h0{1 + n % 2}").defineXML(self.definition(n, name))
            domain.setAutostart(n % 2)
            domain.create()
            self.r["domains"][name] = dict(
                state="running", autostart=bool(n % 2), title="", tenant=""
            )
        wait_for(lambda: time.sleep(0.3) or len(self.lab.vms()) == len(self.NAMES), 60)
        self.threads.append(thread(self.watch_libvirt))
        for name in self.NAMES:
            self.forever(self.owner(name), 2.5)

    def watch_libvirt(self):
        hosts, before = Hosts(self.lab), {}
        while not self.over.wait(0.1):
            for name in self.NAMES:
                running = {
                    host for host, copy in hosts.copies(name).items() if copy.state == "running"
                }
                if len(running & before.get(name, set())) > 1:
                    self.r["doubles"].append([now(), name, sorted(running)])
                before[name] = running

    def owner(self, name):
        hosts = Hosts(self.lab)

        def act():
            """Only while every libvirt answers, and only one of them has the domain."""
            copies = hosts.copies(name)
            if len(copies) != 1 or (copy := next(iter(copies.values()))).state not in (
                "running",
                "paused",
                "shut off",
            ):
                return
            host, n = next(iter(copies)), next(self.numbers)
            if copy.state == "shut off":
                choices = (
                    [("state", "running", ["start", name])]
                    if self.meant[name] == "shut off"
                    else []
                )
            elif copy.state == "paused":
                choices = (
                    [("state", "running", ["resume", name])] * 2
                    if self.meant[name] == "paused"
                    else []
                )
            else:
                other = random.choice([each for each in self.uris if each != host])
                choices = [
                    ("state", "paused", ["suspend", name]),
                    ("state", "shut off", ["destroy", name]),
                    self.migration(name, other),
                ]
            if choices:
                choices += [
                    (
                        "autostart",
                        not copy.autostart,
                        ["autostart", name] + ["--disable"] * copy.autostart,
                    )
                ]
                choices += [
                    (
                        "title",
                        f"t{n}",
                        [
                            "desc",
                            name,
                            "--title",
                            "--config",
                            *["--live"] * (copy.state != "shut off"),
                            f"t{n}",
                        ],
                    )
                ]
                choices += [("tenant", f"t{n}", None)] * (copy.state != "shut off")
                choices = [each for each in choices if each[0] in self.OWNERS_CHANGE]
                self.act(name, host, *random.choice(choices))

        return act

    def migration(self, name, to):
        options = ["--live", "--p2p", "--tunnelled", "--persistent", "--undefinesource"]
        return "place", to, ["migrate", *options, name, self.uris[to]]

    def act(self, name, host, what, value, words):
        """Sets a property of a domain with `virsh`, or with `vm label` if there are no words."""
        begin = now()
        if words:
            status, said = self.virsh(host, *words)
        else:
            call = self.cli("label", "vm", "label", name, "--tenant", value, name=name)
            status, said = call["status"], call.get("said", "")
        if what == "state" and status == 0:
            self.meant[name] = value
        self.r["acts"].append(
            dict(
                domain=name,
                host=host,
                what=what,
                value=value,
                verb=words[0] if words else "label",
                begin=begin,
                end=now(),
                ok=status == 0,
                said=said[-300:],
            )
        )
        return status == 0

    def settled(self, vms, status):
        return super().settled(vms, status) and time.sleep(1.5) is None

    def rest(self):
        """The owners then start what a loss of power has stopped."""
        super().rest()
        reports = [
            call["reply"] for call in self.r["calls"] if call["op"] == "report" and call["ok"]
        ]
        moved = {
            m["guest"] for each in reports for m in each["moves"] if m["outcome"] == "COMMITTED"
        }
        for name, found in self.r["rests"][-1]["libvirt"].items():
            if name in moved:
                saved = self.cli("definition", "vm", "definition", name)["reply"]
                self.expect("K4", f"the saved definition of {name}", True, name in str(saved))
            if len(found["copies"]) == 1 and not found["qemus"] and self.meant[name] != "shut off":
                is_started = self.act(name, *found["copies"], "state", "running", ["start", name])
                self.expect("K1 A6", f"whether `virsh start {name}` works", True, is_started)

    def inventory(self):
        hosts, found = Hosts(self.lab), {}
        for name in self.NAMES:
            found[name] = dict(copies={}, qemus=list(qemu_processes(self.lab, name).values()))
            for host, copy in hosts.copies(name).items():
                texts = [""]
                with contextlib.suppress(libvirt.libvirtError):
                    texts = [
                        hosts.domain(host, name).XMLDesc(flags)
                        for flags in (libvirt.VIR_DOMAIN_XML_INACTIVE, 0)
                    ]
                first = lambda pattern, text: (re.findall(pattern, text) or [""])[0]
                found[name]["copies"][host] = dict(
                    vars(copy),
                    title=first("<title>(.*)</title>", texts[0]),
                    tenant=first('tenant="(\\w*)"', texts[0]),
                    disks=re.findall(r"plugged-\d+\.disk", texts[0]),
                    live_title=first("<title>(.*)</title>", texts[-1]),
                    live_tenant=first('tenant="(\\w*)"', texts[-1]),
                    **self.more_properties(texts[0], texts[-1]),
                )
        return dict(libvirt=found)

    def more_properties(self, definition, live):
        return {}

    def fullest(self):
        counts = collections.Counter(vm["rack"] for vm in self.vms())
        return max(RACKS[:2], key=lambda rack: counts[rack])

    def to_and_fro(self, meanwhile=lambda drain: None):
        for _ in range(3):
            drain = self.begin_drain([rack := self.fullest()], self.MBPS)
            meanwhile(drain)
            if not self.await_drain(drain, 60):  # owners can refill its rack for ever
                self.quiet.set()
                self.await_drain(drain)
                self.quiet.clear()
            time.sleep(2)
            self.cordon([rack], False)

    def owners_alone(self):
        time.sleep(20)

    def drain_calmly(self):
        self.to_and_fro()

    def drain_and_steer(self):
        def steer(drain):
            for action in ("PAUSE", "RESUME") * 3:
                time.sleep(self.random.uniform(0.2, 1.5))
                self.steer(drain, action)

        self.to_and_fro(steer)

    def drain_with_dead_daemons(self):
        self.to_and_fro(
            lambda _: self.storm(
                3,
                sorted(self.uris),
                ["kill", "kill", "kill-libvirtd", "pause", "partition"],
                gap=1.5,
            )
        )

    def drain_with_power_loss(self):
        self.to_and_fro(
            lambda _: self.storm(
                2,
                [*sorted(self.uris), "coordinator"],
                ["power-loss", "power-loss", "wipe", "stale-disk", "kill"],
                gap=2,
            )
        )

    def drain_with_everything(self):
        self.to_and_fro(
            lambda _: self.storm(
                4,
                [*sorted(self.uris) * 2, "coordinator", "store-quorum"],
                ["power-loss", "kill", "kill-libvirtd", "pause", "partition"],
                gap=1.5,
            )
        )
