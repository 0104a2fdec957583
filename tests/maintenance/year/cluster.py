"""The lab as its administrator and its hosts' other users reach it. All they do is written down."""

import json
import random
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

from harness import BIN, Lab
from virt import Hosts

from .model import Guest, Model, now_ms

SCENARIO = Path(__file__).parents[1] / "cluster.toml"
PATIENCE = 90  # seconds, for anything that the documents say happens by itself


class Objection(Exception):
    """An answer, or the state of the cluster, is not what the documents promise."""


def require(condition, complaint):
    if not condition:
        raise Objection(complaint)


def require_equal(what, found, expected):
    if isinstance(found, dict) and isinstance(expected, dict):
        keys = [key for key in found | expected if found.get(key) != expected.get(key)]
        found, expected = ({key: each.get(key) for key in keys} for each in (found, expected))
    require(found == expected, f"{what}: found {found}, expected {expected}")


def eventually(check, seconds=PATIENCE):
    """Repeats the check until it has no objection, and returns its value."""
    deadline, delay = time.monotonic() + seconds, 0.05
    while True:
        try:
            return check()
        except Objection as objection:
            require(time.monotonic() < deadline, f"still after {seconds} s: {objection}")
        time.sleep(delay := min(1, delay * 1.5))


class Cluster:
    def __init__(self, folder, seed):
        self.lab = Lab(folder)
        self.layout = self.lab.layout
        self.diary = folder / "diary.txt"
        self.random = random.Random(seed)
        self.favour = defaultdict(lambda: self.pick([0.1, 1, 1, 6]))
        self.counts = Counter()
        self.spared = set()  # hosts whose daemons must live on, so that a leak would show
        self.touched_ms = {}  # when virsh was last used on each domain
        self.recovering = False  # from a fault, so a host may not answer yet
        self.may_be_listed = set()  # names of guests that Gangway may still have
        self.only_domain = None  # the one that the next use of virsh must pick
        self.reboots = {}  # when `vm reboot` was last used on each guest

    def start(self):
        self.lab.up(tomllib.loads(SCENARIO.read_text()))
        scenario = self.layout.load_scenario()
        self.model = Model({name: list(rack.hosts) for name, rack in scenario.racks.items()})
        self.control_hosts = [name for name, host in self.lab.hosts().items() if not host["rack"]]
        self.default_cap = scenario.cap
        for each in scenario.guests:
            guest = Guest(each.name, each.host, each.family.memory, bool(each.family.qemu))
            self.model.guests[guest.name] = guest
        self.permanent = list(self.model.guests)
        self.libvirt = Hosts(self.lab)
        for rack in self.model.racks:  # as the guide says, so that libvirt heeds the hook
            self.strike("kill-libvirtd", rack)
        self.undo()

    def note(self, text):
        with open(self.diary, "a") as diary:
            print(time.strftime("%T"), text, file=diary)

    def _run(self, program, options, words, quiet=False):
        words = [str(word) for word in words]
        if not quiet:
            self.note(f"$ {Path(program).name} {' '.join(words)}")
        try:
            line = [program, *options, *words]
            done = subprocess.run(line, capture_output=True, text=True, timeout=3 * PATIENCE)
        except subprocess.TimeoutExpired:
            raise Objection(f"{' '.join(words)} does not return") from None
        if not quiet:
            answer = " ".join((done.stderr[-300:] + done.stdout).split())
            self.note(f"  {done.returncode}: {answer[:300]}")
        return done

    def call(self, verb, *arguments, status=(0,), quiet=False, config=None):
        """Runs `gangway`. The result has its JSON as `reply`."""
        options = ["--config", config or self.layout.client_config]
        done = self._run(BIN / "gangway", options, [*verb.split(), *arguments], quiet)
        self.counts[f"gangway {verb}"] += 1
        require(
            done.returncode in status,
            f"gangway {verb} {arguments} exits with {done.returncode}, not {status}: "
            f"{done.stderr[-600:]} {' '.join(done.stdout.split())[:1500]}",
        )
        done.reply = json.loads(done.stdout) if "--json" in arguments and done.stdout else None
        return done

    def gangway(self, verb, *arguments, status=0):
        return self.call(verb, *arguments, "--json", status=[status]).reply

    def ask(self, verb, *arguments, status=(0,)):
        """As gangway(), for a question that is asked too often for the diary."""
        return self.call(verb, *arguments, "--json", status=status, quiet=True).reply

    def virsh(self, host, verb, *arguments, may_fail=False):
        """Returns whether it succeeded."""
        self.note(f"on {host}:")
        done = self._run("virsh", ["-q", "-c", self.libvirt.uris[host]], [verb, *arguments])
        self.counts[f"virsh {verb}"] += 1
        self.touched_ms[str(arguments[0])] = now_ms()
        require(may_fail or not done.returncode, f"virsh {verb} on {host} fails: {done.stderr}")
        return not done.returncode

    def strike(self, fault, target, *options):
        """Returns the hosts that it struck."""
        hosts = self.lab.command("strike", fault, target, *options)
        self.note(f"struck {fault} {target}: {' '.join(hosts)}")
        self.counts[f"fault {fault}"] += 1
        for drain in self.model.open_drains():
            drain.struck = drain.disturbed = True
        return hosts

    def undo(self, *which):
        self.lab.command("undo", *which)
        self.recovering = True
        self.note(f"undone {' '.join(which) or 'every fault'}")

    def pick(self, choices):
        """None if there is none."""
        return self.random.choice(choices) if (choices := list(choices)) else None

    def draw(self, weights):
        """Each period favours other steps, so that rare ones sometimes come close together."""
        favoured = [weight * self.favour[step] for step, weight in weights.items()]
        return self.random.choices(list(weights), favoured)[0]

    def chance(self, share):
        return self.random.random() < share
