"""Rounds that repeat the requests and faults behind earlier bugs, which chance seldom draws."""

import contextlib
import http.client
import json
import subprocess
import time

from harness import wait_for
from virt import Hosts, qemu_processes

from .client import CAP, CONTROL, RACKS, now, thread
from .owners import Domains
from .rounds import Rounds


class AimedAtGuests(Rounds):
    def late_request(self):
        """An uncordon is held up by the network and repeated. The first arrives after "safe"."""
        rack = self.by_load()[0]
        self.cordon([rack], True)
        leader = self.insist("status", "GET /v1/status")["reply"]["coordinator"]
        host, body = self.hosts[leader], {"places": [rack], "cordoned": False}
        line = ["ip", "netns", "exec", host["netns"], "nft", "-f", "-"]
        plain = self.socket_on(CONTROL.index(leader))
        plain.settimeout(5)
        plain.connect((host["address"], 7443))
        first = http.client.HTTPConnection(host["address"], 7443)
        first.sock = self.tls.wrap_socket(plain, server_hostname=host["address"])
        first.sock.settimeout(1)
        with contextlib.suppress(OSError):
            first.sock.recv(1)  # takes what TLS sends after its handshake
        drop = f"tcp sport {first.sock.getsockname()[1]} drop"
        table = f"table ip late {{ chain in {{ type filter hook input priority 0; {drop}; }}; }}"
        subprocess.run(line, input=table, text=True, check=True)
        with contextlib.suppress(OSError):
            first.request(
                "POST", "/v1/cordons", json.dumps(body), {"Content-Type": "application/json"}
            )
            first.getresponse()
        first.close()
        self.cordon([rack], False)
        drain = self.begin_drain([rack])
        self.await_drain(drain)
        subprocess.run(line, input="delete table ip late", text=True, check=True)
        time.sleep(25)  # TCP's next attempt

    def prune_while_a_host_is_off(self):
        """The image is then all that is left of the guest."""
        victim = self.random.choice(self.imaged())
        self.strike("power-loss", victim["host"])
        names = [victim["name"]]
        self.insist("prune", "POST /v1/images/prune", {"guests": names}, names=names, age=0)
        time.sleep(12)

    def lose_a_host(self, confirm=True):
        """Cuts the power of a host with guests. Returns it, and the guests that nobody deletes."""
        places = {
            name: copies[0][0]
            for name, copies in self.inventory()["processes"].items()
            if len(copies) == 1 and not name.startswith("extra")
        }
        host = self.random.choice(sorted(places.values()))
        self.strike("power-loss", host, confirm=confirm)
        return host, [name for name in places if places[name] == host]

    def has_process(self, name):
        return name in self.inventory()["processes"]

    def lasting_outage(self):
        """A host stays off, in a drain and while the coordinator fails."""
        drain = self.begin_drain([self.by_load()[0]], 20)
        time.sleep(self.random.uniform(0, 5))
        host, lost = self.lose_a_host()
        self.storm(2, ["coordinator"], ["kill", "pause", "partition", "power-loss"])
        self.await_restarts(host, lost, self.has_process)
        self.finish(drain)

    def no_majority_in_a_drain(self):
        """For so long that the open moves would pause their guests."""
        drain = self.begin_drain([self.by_load()[0]], 10)
        for do in ("kill", "pause", "power-loss"):
            time.sleep(self.random.uniform(2, 4))
            self.strike(do, "store-quorum")
            time.sleep(15)
            self.lab.command("undo")
            self.await_store()
        self.finish(drain)

    def write_off_a_host(self):
        """A dead host is confirmed off by hand, cordoned and forgotten. Then it returns."""
        self.imaged()
        host, lost = self.lose_a_host(confirm=False)
        if not host.endswith("h04"):  # another client cordons those
            self.drained.add(host)
            self.cordon([host], True)
        obeys = lambda verb: time.sleep(1) or self.cli(verb, "host", verb, host)["status"] == 0
        wait_for(lambda: obeys("confirm-off"))
        self.strike("kill", "coordinator", 2)
        self.await_restarts(host, lost, self.has_process)
        wait_for(lambda: obeys("forget"))
        drain = self.begin_drain([self.by_load()[0]], 20)
        self.strike("kill", "coordinator", 2)
        self.lab.command("undo", "power-loss")
        self.finish(drain)

    def full_and_slow_disks(self):
        source, target, _ = self.by_load()
        drain = self.begin_drain([source], CAP, [target])
        for do in ("disk-full", "slow-disk", "disk-full"):
            time.sleep(self.random.uniform(0.5, 3))
            self.strike(do, f"{target}-h0{self.random.randint(1, 3)}", 8)
        self.finish(drain)

    def uncordon_and_drain_again(self):
        """A drain that is joined must cordon its places again."""
        rack = self.by_load()[0]
        drain = self.begin_drain([rack], 10)
        self.cordon([rack], False)
        drain = self.begin_drain([rack], 10) or drain
        time.sleep(3)
        self.steer(drain, "SET_CAP", CAP)
        self.await_drain(drain)


class AimedAtDomains(Domains):
    WITH_DISK, DISKLESS = Domains.NAMES[:3], Domains.NAMES[3:]  # virsh migrates only the latter

    def running_alone(self, names=DISKLESS):
        """Keeps the owners away. Returns a domain that runs and has no autostart, and its host."""
        self.quiet.set()
        time.sleep(4)
        hosts = Hosts(self.lab)
        found = {name: hosts.copies(name) for name in names}
        name = self.random.choice([name for name in found if len(found[name]) == 1])
        ((host, copy),) = found[name].items()
        if copy.state != "running":
            verb = "resume" if copy.state == "paused" else "start"
            self.act(name, host, "state", "running", [verb, name])
        self.act(name, host, "autostart", False, ["autostart", name, "--disable"])
        time.sleep(4)
        return name, host

    def neighbour(self, host):
        return next(other for other in self.uris if other != host and other[:3] == host[:3])

    def migrate_next_door(self, name, host):
        if not self.act(name, host, *self.migration(name, self.neighbour(host))):
            self.r["mishaps"].append(f"virsh did not migrate: {self.r['acts'][-1]['said']}")
        return self.neighbour(host)

    def start_behind_a_silent_daemon(self):
        """A drained host gets a domain while Gangway cannot ask it."""
        for fault in ("kill", "partition"):
            name, host = self.running_alone()
            self.act(name, host, "state", "shut off", ["destroy", name])
            time.sleep(3)
            self.await_drain(drain := self.begin_drain([host]))
            self.strike(fault, host)
            self.act(name, host, "state", "running", ["start", name])
            before, since = qemu_processes(self.lab, name), now()
            for verb in ("watch", "report") * 2:
                time.sleep(3)
                self.cli(verb, "drains", verb, drain, drain=drain)
            until = now()
            if host in before.values() and before == qemu_processes(self.lab, name):
                self.r["present"].append(dict(domain=name, host=host, since=since, until=until))
            self.lab.command("undo")
            self.cordon([host], False)

    def migrate_and_lose_power(self):
        """If the domain is ever in no list, the power fails then."""
        name, host = self.running_alone()
        for _ in range(6):
            old, host, deadline = host, self.migrate_next_door(name, host), now() + 10
            while (listed := self.listed_on(name)) == old and now() < deadline:
                time.sleep(0.05)
            if listed != host:
                break
        self.strike("power-loss", host)
        time.sleep(12)

    def listed_on(self, name):
        return next((vm["host"] for vm in self.vms() if vm["name"] == name), None)

    def label_after_a_migration(self):
        name, host = self.running_alone()
        self.strike("partition", host, 3)
        self.migrate_next_door(name, host)
        self.act(name, host, "tenant", f"t{next(self.numbers)}", None)

    def edit_and_lose_power(self):
        name, host = self.running_alone()
        self.strike("kill", host, 1)
        title = f"t{next(self.numbers)}"
        self.act(name, host, "title", title, ["desc", name, "--title", "--config", title])
        time.sleep(6)
        self.strike("power-loss", host)
        time.sleep(12)

    def plug_disk(self, name, letter):
        image = self.lab.layout.guests / f"plugged-{next(self.numbers)}.disk"
        image.write_bytes(bytes(1 << 16))
        words = ["attach-disk", name, str(image), f"vd{letter}", "--live", "--config"]
        self.act(name, self.listed_on(name), "disk", image.name, words)

    def plug_disks_in_a_move(self):
        name, host = self.running_alone(self.WITH_DISK)
        drain = self.begin_drain([host[:3]], 5)
        for letter in "bcd":
            time.sleep(self.random.uniform(0.2, 1))
            if self.listed_on(name):
                self.plug_disk(name, letter)
        self.await_drain(drain)

    def plug_a_disk_between_moves(self):
        """Of a suspended domain, whose other disks QEMU has left inactive since it arrived."""
        name, host = self.running_alone(self.WITH_DISK)
        self.act(name, host, "state", "paused", ["suspend", name])
        self.await_drain(self.begin_drain([host]))
        self.cordon([host], False)
        self.plug_disk(name, "e")
        self.await_drain(self.begin_drain([self.listed_on(name)]), 60)

    def restart_libvirt_in_a_move(self):
        self.to_and_fro(lambda _: self.storm(3, sorted(self.uris), ["kill-libvirtd"], gap=0.8))

    def blackout(self):
        self.running_alone()
        for each in [thread(self.strike, "power-loss", place) for place in RACKS[:2] + CONTROL]:
            each.join()
        time.sleep(2)

    def migrate_in_a_cut_off_rack(self):
        """Play it last, since a domain that it doubles would trouble every later round."""
        name, host = self.running_alone()
        self.strike("partition", host[:3])
        self.migrate_next_door(name, host)
        time.sleep(5)
        self.strike("power-loss", host)
        time.sleep(10)
        self.lab.command("undo", "partition")
        time.sleep(20)
