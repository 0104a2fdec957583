"""What the documents say must be true of the cluster, after the commands that it was given."""

import math
import time
from dataclasses import dataclass, field

COPIES = 2
DRAINS_KEPT = 20
NOTICE_MS = 6000  # Gangway notices a change to a definition within 5 s: docs/libvirt.md
RUNNING, PAUSED, SHUT_OFF = "running", "paused", "shut off"


def now_ms():
    return time.time() * 1000


@dataclass
class Guest:
    name: str
    host: str | None  # None while Gangway has yet to choose where it is restarted
    memory: int
    is_domain: bool
    state: str = RUNNING
    tenant: str = ""
    isolated: bool = False
    group: str = ""
    started_ms: float = field(default_factory=now_ms)
    # Of an emulated guest:
    epoch: int = 0  # the least that it may have
    may_restart_on: set[str] = field(default_factory=set)
    image: str | None = None  # the SHA-256 of its memory at its last committed pause
    image_unix_ms: tuple[int, int] = (0, 0)  # that pause was between these times
    # Of a domain:
    persistent: bool = True
    autostart: bool = False
    title: str = ""  # in its persistent definition only
    manager: str = ""
    network_cards: int | None = None  # None: as many as the lab gave it
    leftovers: set[str] = field(default_factory=set)  # hosts with an old definition of it
    has_disk: bool = False
    is_saved: bool = False  # a move may have put its definition into the store
    may_be_refused: bool = False  # until it has run again: see "Limits of a move" in libvirt.md

    @property
    def listed(self):
        return self.state != SHUT_OFF

    def arrive(self, host):
        """Its definition replaces any old one there."""
        self.host = host
        self.leftovers.discard(host)
        self.may_be_refused = self.has_disk and self.state == PAUSED


@dataclass
class Drain:
    id: str
    places: list[str]
    to: list[str]
    cap: float  # the highest that it has had
    dedup: str
    began_ns: int
    answered_ns: int = 0  # by then its cap was in force
    ended_ns: float = math.inf
    earlier_caps: list[tuple[int, float]] = field(default_factory=list)  # until when, and how high
    paused: bool = False
    lifts: list[list[float]] = field(
        default_factory=list
    )  # from and until when a restore lifted its cap
    cancelled: bool = False
    struck: bool = False  # by a fault
    disturbed: bool = False  # by anything that may abort a move
    allowed: set[str] = field(default_factory=set)  # hosts that could take guests at some time
    allowed_for_domains: set[str] = field(default_factory=set)
    excused: set[str] = field(default_factory=set)  # guests that had nowhere to go at some time
    applied: set[str] = field(default_factory=set)  # the moves that the model has followed
    report: dict | None = None  # as it was at the end
    stays_safe: bool = False  # it was called safe, and nothing has happened that may end that


@dataclass
class Model:
    racks: dict[str, list[str]]
    guests: dict[str, Guest] = field(default_factory=dict)
    cordons: dict[str, float] = field(default_factory=dict)  # racks and hosts, and since when
    off: set[str] = field(default_factory=set)
    stays_off: set[str] = field(default_factory=set)  # of those, by `confirm-off --stays-off`
    caps: dict[str, int] = field(default_factory=dict)
    groups: dict[str, dict] = field(default_factory=dict)
    stopped_ms: dict[str, float] = field(default_factory=dict)  # the last time, by guest
    restarts_in_vain: list[tuple[str, str]] = field(default_factory=list)  # these may be reported
    saved_definitions: int = 0  # at most, with those of domains that are gone
    drains: list[Drain] = field(default_factory=list)
    restarts: list[tuple[str, str]] = field(default_factory=list)  # "restored" or "rebooted", guest

    @property
    def hosts(self):
        return self.hosts_in(self.racks)

    def hosts_in(self, places):
        return sorted({host for place in places for host in self.racks.get(place, [place])})

    def rack_of(self, host):
        return next(rack for rack, hosts in self.racks.items() if host in hosts)

    def powered(self):
        return [host for host in self.hosts if host not in self.off]

    def cordoned(self, host):
        return host in self.hosts_in(self.cordons)

    def note_cordons(self, places):
        self.cordons = dict.fromkeys(places, now_ms()) | self.cordons

    def listed(self, places=None):
        hosts = places and self.hosts_in(places)
        return [g for g in self.guests.values() if g.listed and (not hosts or g.host in hosts)]

    def inactive_domains(self, host):
        idle = lambda guest: guest.host == host and not guest.listed
        return [g.name for g in self.guests.values() if idle(g) or host in g.leftovers]

    def open_drains(self):
        return [drain for drain in self.drains if drain.report is None]

    def being_drained(self):
        return set(self.hosts_in(place for drain in self.open_drains() for place in drain.places))

    def destinations(self, places=(), to=(), least=COPIES):
        """A rack accepts guests only while `copies` of its hosts are live and not cordoned."""
        closed = self.off.union(self.hosts_in([*self.cordons, *places]))
        usable = [[h for h in self.racks[rack] if h not in closed] for rack in to or self.racks]
        return {host for hosts in usable if len(hosts) >= least for host in hosts}

    def separated(self, guest):
        return self.groups.get(guest.group, {}).get("separate_hosts", False)

    def hosts_for(self, guest, places=(), to=(), last_resort=False):
        """Where a drain of those places could put it now. A domain's last resort is any host."""
        if guest.manager:
            return set()
        fellows = [g for g in self.listed() if g.group == guest.group and g is not guest]
        taken = {fellow.host for fellow in fellows if self.separated(guest)}
        least = 1 if last_resort and guest.is_domain else COPIES
        return self.destinations(places, to, least) - taken

    def note_what_open_drains_may_do(self):
        for drain in self.open_drains():
            drain.allowed |= self.destinations(drain.places, drain.to)
            drain.allowed_for_domains |= self.destinations(drain.places, drain.to, least=1)
            for guest in self.listed(drain.places):
                if guest.may_be_refused or not self.hosts_for(guest, drain.places, drain.to):
                    drain.excused.add(guest.name)

    def may_end_safety(self, places):
        """After `uncordon`, or after somebody has started a domain there."""
        for drain in self.drains:
            if set(self.hosts_in(places)) & set(self.hosts_in(drain.places)):
                drain.stays_safe = False

    def stop(self, guest):
        """An emulated guest or a transient domain is then gone."""
        self.stopped_ms[guest.name] = now_ms()
        guest.state, guest.epoch, guest.may_be_refused = SHUT_OFF, 0, False
        if not (guest.is_domain and guest.persistent):
            del self.guests[guest.name]
