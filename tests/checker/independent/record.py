"""Everything that was seen from outside a cluster. All times are seconds on one clock."""

import json
import math
import struct
from dataclasses import dataclass, field
from pathlib import Path

POWER_FAULTS = ("power-loss", "wipe", "stale-disk")
DISK_FAULTS = ("wipe", "stale-disk", "corrupt")
NAME_BYTES = 12  # of a page's SHA-256: enough to tell pages apart where nobody is hostile


@dataclass
class Call:
    """One run of `gangway`. It may take effect at any time between `begin` and `end`."""

    verb: str
    arguments: list
    begin: float
    end: float
    status: int | None  # None: the client was interrupted
    reply: object = None
    error: str = ""

    @property
    def ok(self):
        # A report is given whether or not its places are safe, and its status says which.
        return self.status == 0 or (self.verb, self.status) == ("drains report", 3)


@dataclass
class Line:
    """A line of a guest's own log."""

    at: float
    event: str
    host: str
    pid: int
    writes: int
    sha256: str | None = None
    loaded: bool = False
    quiet: bool = False  # the end of a stop that only let I/O finish

    @classmethod
    def of(cls, line):
        facts = [line[key] for key in ("event", "host", "pid", "writes")]
        return cls(
            line["monotonic_ns"] / 1e9,
            *facts,
            line.get("sha256"),
            line.get("loaded", False),
            line.get("quiet", False),
        )

    @property
    def copy(self):
        return self.host, self.pid

    @property
    def memory(self):
        return self.writes, self.sha256


@dataclass
class Fault:
    do: str
    hosts: list
    begin: float
    end: float = math.inf


@dataclass
class Batch:
    """Pages that came to a host across the core."""

    at: float
    host: str
    gang: int
    tenant: int
    wire_bytes: int
    pages: list
    kept: bool = False


@dataclass
class Record:
    racks: dict  # of each host that runs guests
    default_cap: float  # bits a second
    unix_offset: float = 0.0  # Unix time, less this record's
    skew: float = 0.005  # by how much the times of two sources may disagree
    calls: list = field(default_factory=list)
    guests: dict = field(default_factory=dict)  # name: [Line]
    proofs: list = field(default_factory=list)  # (guest, at, ok)
    faults: list = field(default_factory=list)
    limits: list = field(default_factory=list)  # as faults: a host's link, disk or cores were slow
    batches: list = field(default_factory=list)
    writers: list = field(default_factory=list)  # (guest, at, pid): who last wrote its counter
    # "RACK in" and "RACK out": for each counter that adds to it, [(before, after, bytes)]
    uplinks: dict = field(default_factory=dict)
    sampled: bool = False  # the batches name only some of their pages
    rests: list = field(default_factory=list)  # the state once all faults were over: see campaign
    homecomings: list = field(default_factory=list)  # (at, guests as listed): no copy was off-rack
    slowings: list = field(default_factory=list)  # (guest, at, pid, the share held back from then)
    late_answers: list = field(default_factory=list)  # (guest, begin, end): held in a pause
    holds: list = field(default_factory=list)  # (guest, begin, end): held at any gate
    dead_copies: list = field(default_factory=list)  # (guest, host, at, whether it had started)
    dry_runs: list = field(default_factory=list)  # (at, the state before, the state after)
    troubles: list = field(default_factory=list)  # what the campaign waited for in vain
    domains: dict[str, bool] | None = None  # by the scenario: whether each has autostart

    def is_domain(self, guest: str) -> bool:
        """A campaign lists no domains, but begins their names with "linux"."""
        return guest.startswith("linux") if self.domains is None else guest in self.domains

    def time(self, unix_ms):
        return unix_ms / 1000 - self.unix_offset

    def said(self, *verbs):
        return [call for call in self.calls if call.verb in verbs]

    def faults_in(self, begin, end):
        return [fault for fault in self.faults if fault.begin <= end and fault.end >= begin]

    def lost_power(self, host, begin, end):
        """Whether the host was without power at some time in that interval."""
        struck = self.faults_in(begin - self.skew, end + self.skew)
        return any(fault.do in POWER_FAULTS and host in fault.hosts for fault in struck)

    def within(self, host, places):
        return host in places or self.racks.get(host) in places


def json_lines(path):
    """A last line that a power cut tore is left out."""
    if not path.exists():
        return []
    return [json.loads(line) for line in path.read_text().split("\n")[:-1] if line]


def read_guests(record, folder):
    for path in sorted(folder.glob("*.jsonl")):
        record.guests[path.stem] = sorted(map(Line.of, json_lines(path)), key=lambda n: n.at)
    for path in folder.glob("*.side"):
        for line in json_lines(path):
            if line["event"] == "proof":
                record.proofs.append((path.stem, line["monotonic_ns"] / 1e9, line["ok"]))
            elif line["event"] == "held":
                at = line["monotonic_ns"] / 1e9
                record.slowings.append((path.stem, at, line["pid"], line["share"]))


def read_arrivals(record, path):
    """The format is that of lab/README.md."""
    header = struct.Struct("<IIQQQQQ")
    data, offset, by_id = path.read_bytes(), 0, {}
    while offset + header.size <= len(data):
        kind, count, batch, wire, ns, gang, tenant = header.unpack_from(data, offset)
        offset += header.size
        if kind == 1:
            starts = range(offset, offset + 32 * count, 32)
            pages = [data[start : start + NAME_BYTES].hex() for start in starts]
            by_id[batch] = Batch(ns / 1e9, path.parent.name, gang, tenant, wire, pages)
            record.batches.append(by_id[batch])
        elif batch in by_id:
            by_id[batch].kept = True
        offset += 32 * count


def read_faults(record, path):
    in_force = {}
    for event in json_lines(path):
        at = event["ns"] / 1e9
        if event["event"] == "struck" and "limit" in event:
            # A slow host has not failed, so it excuses nothing.
            record.limits.append(Fault(event["do"], event["hosts"], at))
            in_force.setdefault((event["do"], *event["hosts"]), []).append(record.limits[-1])
        elif event["event"] == "struck":
            record.faults.append(Fault(event["do"], event["hosts"], at))
            in_force.setdefault((event["do"], *event["hosts"]), []).append(record.faults[-1])
        elif event["event"] == "undone" and in_force.get((event["do"], *event["hosts"])):
            in_force[event["do"], *event["hosts"]].pop(0).end = at


def read_dead_copies(record, ours):
    record.dead_copies = [(*death, True) for death in json_lines(ours / "dead-copies")]
    starts = ours / "failed-starts"
    for line in starts.read_text().splitlines() if starts.exists() else []:
        unix, host, name = line.split()
        guest = name.removeprefix("guest=").partition(",")[0]
        record.dead_copies.append((guest, host, record.time(1000 * float(unix)), False))


def load(lab):
    """Reads what a campaign left in a lab's directory."""
    lab = Path(lab)
    ours = lab / "checker"
    hosts = json.loads((lab / "lab.json").read_text())["hosts"]
    record = Record({host["name"]: host["rack"] for host in hosts}, **json_lines(ours / "facts")[0])
    record.calls = sorted((Call(**c) for c in json_lines(ours / "calls")), key=lambda c: c.begin)
    record.writers = json_lines(ours / "writers")
    record.rests = json_lines(ours / "rests")
    record.troubles = json_lines(ours / "troubles")
    for uplink, *sample in json_lines(ours / "uplinks"):
        record.uplinks.setdefault(uplink, [[]])[0].append(sample)
    record.proofs = [tuple(proof) for proof in json_lines(ours / "proofs")]
    record.homecomings = json_lines(ours / "homecomings")
    record.late_answers = json_lines(ours / "late-answers")
    record.holds = json_lines(ours / "holds")
    record.dry_runs = json_lines(ours / "dry-runs")
    record.faults = [Fault(*fault) for fault in json_lines(ours / "faults")]
    read_dead_copies(record, ours)
    read_guests(record, lab / "guests")
    read_faults(record, lab / "events.jsonl")
    for path in lab.glob("hosts/*/arrivals"):
        read_arrivals(record, path)
    return record
