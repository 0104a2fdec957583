"""Rolls, chosen moves and returns, in three racks. The recorder plays the roll's commands."""

import time

from virt import qemu_processes

from .aimed import AimedAtDomains
from .client import CAP, RACKS, now, thread

LIMITS = ["--cap", f"{CAP}Mbps", "--max-pause", "5s"]
HARMLESS = ["kill", "kill", "pause", "partition"]
# It asks the recorder, and exits with the status that it is given.
COMMAND = """f={folder}/$$; echo {step} $GANGWAY_RACK >$f; mv $f $f.ask
until [ -s $f.done -o ! -d {folder} ]; do sleep 0.05; done; exit $(cat $f.done)"""


class ThreeRacks(AimedAtDomains):
    HOSTS = (2, 2, 2)

    def fullest(self):
        racks = [vm["rack"] for vm in self.vms()]
        return max(RACKS, key=racks.count)

    def others(self, rack):
        return self.random.sample([each for each in RACKS if each != rack], 2)

    def upset(self, count=3):
        targets = [*self.random.sample(sorted(self.uris), 3), "coordinator", "coordinator"]
        return thread(self.storm, count, targets, HARMLESS)

    def move(self, guests, to):
        return self.cli("move", "vm", "move", *guests, "--to", to, *LIMITS, guests=guests, to=to)


class Rolls(ThreeRacks):
    # An owner who started a domain in a drained rack would rightly lose it to the roll's reboot.
    OWNERS_CHANGE = ("autostart", "title", "tenant")

    def roll(self, token, racks, *options, mishaps=None):
        """One run of the client. `mishaps` has a status or "cut" by (step, rack), each used once."""
        (folder := self.lab.folder / token).mkdir(exist_ok=True)
        self.drained |= set(racks)
        words, clients, calls, reboots = ["roll", *racks, *options], [], [], []
        for step in ("run", "check"):
            words += [f"--{step}", COMMAND.format(folder=folder, step=step)]
        words += LIMITS[2:] if "--cap" in options else LIMITS
        words += [] if "--reboots" in options else ["--reboots=false"]
        args = dict(roll=token, racks=racks, started=clients.append, patience=600)
        client = thread(lambda: calls.append(self.cli("roll", *words, **args)))
        while client.is_alive():
            client.join(0.05)
            for file in folder.glob("*.ask"):
                step, rack = file.read_text().split()
                file.unlink()
                begin, mishap = now(), (mishaps or {}).pop((step, rack), 0)
                facts = self.work_on(rack) if step == "run" else {}
                if is_cut := mishap == "cut":
                    clients[0].kill()
                elif step == "run" and "--reboots" in options:
                    reboots.append(thread(self.reboot_later, rack))
                status = 0 if is_cut else mishap
                facts |= dict(roll=token, step=step, rack=rack, begin=begin, is_cut=is_cut)
                self.saw("command", status=status, **facts)
                file.with_suffix(".done").write_text(f"{status}\n")
        for reboot in reboots:
            reboot.join()
        return calls[0]

    def work_on(self, rack):
        in_rack = lambda name: any(
            self.r["racks"].get(host) == rack for host in qemu_processes(self.lab, name).values()
        )
        qemus = list(filter(in_rack, self.NAMES))
        uncordon = self.cli("held", "uncordon", rack)["status"]
        time.sleep(3)
        racks = self.insist("rolls", "GET /v1/rolls")["reply"]["rolls"][-1]["racks"]
        unstaged = [each["name"] for each in racks if "not staged" in each["waiting_for"]]
        return dict(qemus=qemus, uncordon=uncordon, unstaged=unstaged)

    def reboot_later(self, rack):
        """As a job queue would: after the command has ended, and one host after another."""
        for host in (host for host in self.uris if self.r["racks"][host] == rack):
            time.sleep(3)
            self.strike("power-loss", host, confirm=False)
            self.lab.command("undo", "power-loss", host)

    def new_roll(self, count=3):
        first = self.fullest()
        return f"roll-{next(self.numbers)}", [first, *self.others(first)][:count]

    def roll_with_reboots(self):
        token, racks = self.new_roll()
        for name, rack in zip(self.NAMES, racks[1:]):
            self.move([name], rack)
        self.roll(token, racks, "--reboots")

    def roll_that_stops(self):
        token, racks = self.new_roll(2)
        first, second = racks
        self.roll(token, racks, "--cap", "2Mbps", "--until", "1s")
        mishaps = {("run", first): 7, ("check", first): 1, ("run", second): "cut"}
        for _ in range(len(mishaps) + 1):  # the last must not go on by itself
            self.roll(token, racks, "--no-stage", mishaps=mishaps)
        self.roll(token, racks, "--no-stage", self.random.choice(("--ran", "--rerun")), second)

    def roll_in_a_storm(self):
        token, racks = self.new_roll(2)
        storm = self.upset(6)
        call = self.roll(token, racks, "--return")
        storm.join()
        if call["status"]:
            self.roll(token, racks, "--return")

    def cancelled_roll(self):
        token, racks = self.new_roll(1)
        stopped = self.roll(token, racks, mishaps={("check", racks[0]): 1})["reply"]
        cancelled = self.cli("cancel-roll", "rolls", "cancel", stopped["id"])["reply"]
        self.expect("L12", "the state of a cancelled roll", "CANCELLED", cancelled["state"])
        time.sleep(3)  # in which the readers must find its rack cordoned

    def moves_and_returns(self):
        pair, rack = self.NAMES[-2:], self.fullest()
        self.move(pair[:1], rack)
        self.move(pair[1:], f"{self.others(rack)[0]}-h02")
        self.cli("label", "vm", "label", *pair, "--group", "apart")
        if self.cli("rule", "group", "set", "apart", "--separate-racks")["ok"]:
            self.saw("separate-racks", guests=pair)
        for faults in (0, 3):
            storm, since = self.upset(faults), now()
            self.await_drain(self.begin_drain([rack]))
            self.cli("return", "uncordon", rack, "--return", *LIMITS, racks=[rack], since=since)
            self.move(self.random.sample(self.NAMES[:-2], 2), self.others(rack)[0])
            storm.join()

    def missed_deadline(self):
        drain = self.begin_drain([self.fullest()], deadline_seconds=15)
        self.steer(drain, "PAUSE")
        time.sleep(17)
        self.steer(drain, "RESUME")
        self.await_drain(drain)
