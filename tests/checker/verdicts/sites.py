"""Rounds with a site's hooks, its doctor and its odd domains, and those behind the known issues."""

import contextlib
import os
import subprocess
import time
import tomllib
from pathlib import Path

from domains import NOVA, disk, xml
from gangway_lab import tables
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from virt import Hosts, qemu_processes

from .aimed import AimedAtDomains
from .client import CONTROL, now, thread


class Sites(AimedAtDomains):
    def configure(self, hosts, change):
        for host in hosts:
            file = self.lab.layout.host(host).config
            change(config := tomllib.loads(file.read_text()))
            file.write_text(tables.dumps(config))
            self.strike("kill", host)
        self.lab.command("undo", "kill")

    def hooks(self):
        log, vetoed = self.lab.folder / "hooks", self.lab.folder / "vetoed"
        facts = "$(date +%s.%N) $GANGWAY_GUEST $GANGWAY_SOURCE $GANGWAY_DRAIN $GANGWAY_MOVE"
        before = f"echo before {facts} >>{log}; ! grep -qsx $GANGWAY_GUEST {vetoed}"
        after = f"sleep 2; echo after {facts} >>{log}"
        hooks = {"before_move": ["sh", "-c", before], "after_move": ["sh", "-c", after]}
        self.configure(self.uris, lambda config: config.update(hooks=hooks))
        since = now()
        self.drain_with_dead_daemons()
        name, host = self.running_alone()
        vetoed.write_text(name + "\n")
        self.await_drain(drain := self.begin_drain([host]))
        self.saw("veto", guest=name, drain=drain)
        self.rest()
        runs = [line.split() for line in log.read_text().splitlines()]
        runs = [[which, float(at) - self.r["unix"], *rest] for which, at, *rest in runs]
        self.saw("hooks", since=since, runs=runs)
        self.configure(self.uris, lambda config: config.pop("hooks"))

    def everything(self):
        status = self.insist("status", "GET /v1/status")["reply"]
        return dict(
            cordons=sorted(host["name"] for host in status["hosts"] if host["cordoned"]),
            guests=sorted([vm["name"], vm["host"], vm["epoch"]] for vm in self.vms()),
            drains=[d["id"] for d in self.insist("drains", "GET /v1/drains")["reply"]["drains"]],
            **self.inventory(),
        )

    def checkup(self, rack):
        """The drain that it has foretold follows at once."""
        before = self.everything()
        status = self.cli("doctor", "doctor", rack, "--max-pause", "5s")["status"]
        after = self.everything()
        end = self.await_drain(self.begin_drain([rack]))
        self.saw(
            "checkup", before=before, after=after, status=status, safe=end["safe_to_switch_off"]
        )
        self.cordon([rack], False)

    def trial_domains(self):
        hosts = Hosts(self.lab)
        names = [d.name() for host in self.uris for d in hosts.connection(host).listAllDomains()]
        names += [vm["name"] for vm in self.vms()]
        return [name for name in names if name.startswith("gangway-trial")]

    def doctor_and_trials(self):
        self.running_alone()
        self.checkup(self.fullest())
        self.quiet.clear()
        statuses = []

        def trial(*hosts):
            statuses.append(self.cli("trial", "doctor", "--trial", *hosts)["status"])

        for do in (None, "kill", "kill", "partition", "kill-libvirtd", "power-loss", "power-loss"):
            ends = self.random.sample(sorted(self.uris), 2)
            asker = thread(trial, *ends)
            while asker.is_alive() and not any("trial" in vm["name"] for vm in self.vms()):
                time.sleep(0.05)
            time.sleep(self.random.uniform(0, 2))
            if do:
                target = self.random.choice(ends + ["coordinator"] * (do != "kill-libvirtd"))
                self.strike(do, target, 3)
            asker.join()
            time.sleep(6)
        self.rest()
        with contextlib.suppress(AssertionError):
            wait_for(lambda: time.sleep(1) or not self.trial_domains())
        self.saw("trials", statuses=statuses, left=self.trial_domains())

    def domains_that_must_stay(self):
        """Their own host allows everything, as one that has been taken over would."""
        self.running_alone()
        home, precious = "r01-h01", self.lab.folder / "precious"
        precious.write_text("precious" * 64)
        (image := self.lab.layout.guests / "unsafe.disk").write_bytes(bytes(1 << 16))
        qemu = "xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'"
        arguments = f"<q:commandline {qemu}><q:arg value='-no-reboot'/></q:commandline>"
        cannot = {
            "managed": xml("managed", NOVA),
            "unsafe": xml("unsafe", "", disk(image).replace("'raw'", "'raw' cache='unsafe'")),
        }
        serial = f"<serial type='file'><source path='{precious}' append='on'/></serial>"
        rng = f"<rng model='virtio'><backend model='random'>{precious}</backend></rng>"
        forged = {
            "writer": xml("writer", "", serial),
            "reader": xml("reader", "", rng),
            "arguments": xml("arguments", arguments).replace("<domain ", f"<domain {qemu} "),
        }
        allow = [str(precious), "domain/qemu:commandline", "qemu:commandline/qemu:arg"]
        self.configure(
            [home], lambda config: config["guests"].setdefault("allow", []).extend(allow)
        )
        hosts, seen = Hosts(self.lab), set()
        for text in (cannot | forged).values():
            hosts.connection(home).defineXML(text).create()
        wait_for(lambda: time.sleep(0.3) or {*cannot, *forged} <= {vm["name"] for vm in self.vms()})
        plan = self.cli("plan", "drain", home, "--dry-run", "--max-pause", "5s", places=[home])
        named = [move["guest"] for move in plan["reply"]["moves"] if move["refused"]]

        def meanwhile():
            self.checkup("r01")
            drain = self.begin_drain([home])
            self.storm(3, sorted(self.uris), ["kill", "kill-libvirtd"], gap=1.5)
            self.await_drain(drain)

        def watch(work, names):
            worker = thread(work)
            while worker.is_alive():
                for name in names:
                    seen.update((name, host) for host in qemu_processes(self.lab, name).values())
                time.sleep(0.05)

        watch(meanwhile, cannot | forged)
        self.strike("power-loss", home)
        watch(lambda: time.sleep(20), cannot | forged)
        self.lab.command("undo")
        time.sleep(10)
        strayed = sorted(name for name, host in seen if host and host != home)
        self.saw("must-stay", cannot=[*cannot], forged=[*forged], named=named, strayed=strayed)
        for name in cannot | forged:
            for host in self.uris:
                self.virsh(host, "destroy", name), self.virsh(host, "undefine", name)

    @contextlib.contextmanager
    def held_in_a_move(self, moment, names=AimedAtDomains.DISKLESS):
        """Yields a domain whose QEMU stands at that moment of its move, and its source."""
        name, host = self.running_alone(names)
        self.act(name, host, "state", "shut off", ["destroy", name])
        self.act(name, host, "state", "running", ["start", name])
        time.sleep(4)
        (breakpoints := Breakpoints(self.lab.layout)).set(name, moment, None)
        drain = self.begin_drain([host], verify_full=True)  # it makes no quiet stop
        try:
            wait_for(lambda: breakpoints.caught_on(name, moment))
            yield name, host, drain
        finally:
            breakpoints.release(name, moment, None)

    def suspend_in_the_pause(self):
        with self.held_in_a_move("paused") as (name, host, drain):
            owner = thread(self.act, name, host, "state", "paused", ["suspend", name])
            owner.join(1)
        owner.join()
        self.await_drain(drain)

    def replace_a_disk_in_the_pause(self):
        with self.held_in_a_move("stopping", self.WITH_DISK) as (name, host, drain):
            path, own = self.lab.layout.guests / f"{name}.disk", self.lab.folder / "own.disk"
            os.link(path, own)
            (new := path.with_suffix(".new")).write_bytes(bytes(1 << 16))
            new.rename(path)
        self.await_drain(drain)
        files = [
            f for pid in qemu_processes(self.lab, name) for f in Path(f"/proc/{pid}/fd").glob("*")
        ]
        swapped = any(file.is_file() and file.samefile(path) for file in files)
        self.saw("replaced-disk", guest=name, swapped=swapped)
        host = self.listed_on(name)  # so that later drains can move it
        self.act(name, host, "state", "shut off", ["destroy", name])
        self.act(name, host, "state", "running", ["start", name])

    def edit_behind_a_dead_daemon(self):
        name, host = self.running_alone(self.WITH_DISK)
        self.strike("kill", host)
        self.plug_disk(name, "f")
        subprocess.run(["sync", "-f", self.lab.layout.host(host).libvirt], check=True)
        self.strike("power-loss", host)
        time.sleep(20)

    def resume_the_held_copy(self):
        with self.held_in_a_move("resumed") as (name, host, drain):
            self.strike("kill", host)
        time.sleep(1)
        owner = thread(self.act, name, host, "state", "running", ["resume", name])
        time.sleep(3)
        self.lab.command("undo")
        owner.join()
        self.await_drain(drain)

    def reboot_without_gangway(self):
        """The host's daemon cannot start, and no control host runs."""
        name, host = self.running_alone()
        self.act(name, host, "autostart", True, ["autostart", name])
        config = self.lab.layout.host(host).config
        settings = config.read_text()
        for each in (*CONTROL, host):
            self.strike("power-loss", each)
        config.unlink()
        os.mkfifo(config)  # at which the daemon waits
        self.lab.command("undo", "power-loss", host)
        runs = self.soon(60, lambda: Hosts(self.lab).copies(name)[host].state == "running")
        self.expect("K2", f"whether {name} autostarts while Gangway is down", True, runs)
        self.strike("kill", host)
        config.unlink()
        config.write_text(settings)

    def lose_the_winner(self):
        with self.held_in_a_move("resumed") as (name, source, drain):
            (winner,) = set(qemu_processes(self.lab, name).values()) - {source}
            self.strike("power-loss", winner, confirm=False)
        listed = lambda: str([vm for vm in self.vms() if vm["name"] == name])
        is_told = self.soon(60, lambda: f"host confirm-off {winner}" in listed())
        self.expect("K3", f"whether the list says how to get {name} back", True, is_told)
        self.soon(60, lambda: self.cli("off", "host", "confirm-off", winner)["status"] == 0)
        starts = self.soon(60, lambda: self.act(name, source, "state", "running", ["start", name]))
        self.expect("K3", f"whether {name} can then be started at its source", True, starts)
        self.lab.command("undo")
        self.await_drain(drain)
