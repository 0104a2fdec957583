"""A scenario file, parsed and checked. lab/scenarios.md describes every key."""

import collections
import dataclasses
import math
import os
import re
from dataclasses import dataclass
from pathlib import Path

from . import units
from .disk_tables import Disk, read_bases, read_disks
from .hardware import Hardware, LibvirtSettings, read_hardware, read_settings
from .tables import REQUIRED, Table, boolean, integer, list_of, number, one_of, text, where
from .values import compression, plain_name, read_shares, share

# lab/kvm/run says so. That machine is too slow for three members of etcd, and for the usual timeouts.
ON_EMULATED_MACHINE = "GANGWAY_LAB_EMULATED_MACHINE" in os.environ
CONTROL_HOSTS = ("control-1",) if ON_EMULATED_MACHINE else ("control-1", "control-2", "control-3")
MAX_RACKS = 250  # each has a /16 of 10.0.0.0/8

DEFAULT_WRITES = {
    "patch": 0.60,
    "fresh": 0.30,
    "pool": 0.04,
    "echo": 0.02,
    "zero": 0.02,
    "revert": 0.02,
    "untracked": 0.0,
    "direct": 0.0,
}
POWER_FAULTS = ("power-loss", "wipe", "stale-disk")
DISK_FAULTS = ("disk-full", "slow-disk", "corrupt")
FAULTS = (
    "kill",
    "kill-libvirtd",
    "pause",
    "partition",
    "one-way",
    "slow-link",
    "slow-cpu",
    *POWER_FAULTS,
    *DISK_FAULTS,
)
CONTROL_ROLES = ("coordinator", "store-leader", "store-quorum")
ROLES = (
    "source",
    "destination",
    "holder",
    "dedup-server",
    "rack-lead",
    "destination-lead",
    *CONTROL_ROLES,
    "everything",
)
QEMU_ROLES = tuple("web database compiler memory disk scripted churn nested steady tiny".split())
MOMENTS_IN_A_MOVE = ("paused", "committed", "resumed")
MOMENTS = ("start", *MOMENTS_IN_A_MOVE, "end")


@dataclass(frozen=True)
class Rack:
    name: str
    hosts: tuple[str, ...]
    host_memory: int
    host_cores: int | None = None
    libvirt: bool = False
    host_disk: int | None = None  # bytes a second


@dataclass(frozen=True)
class Pool:
    name: str
    size: int
    skew: float
    compress: float


@dataclass(frozen=True)
class Burst:
    every: float
    lasts: float
    dirty: int


@dataclass(frozen=True)
class Family:
    """One [[vms]] table."""

    name: str
    rack: str
    count: int
    memory: int
    tenant: str
    isolated: bool
    zero: float
    pools: dict[str, float]
    compress: float
    dirty: int
    hot: float
    writes: dict[str, float]
    burst: Burst | None
    busy: float  # cores
    image: str | None  # absolute, with {n} still in it
    qemu: str | None = None  # the role of a real guest
    own_disk: bool = False
    pattern: str | None = None  # what the role "disk" reads, in place of the lab's own copy
    uses: int | None = None  # the memory that the role "scripted" fills and writes
    hardware: Hardware | None = None
    disks: tuple[Disk, ...] = ()  # local ones

    def is_tiny(self) -> bool:
        return self.qemu == "tiny"


@dataclass(frozen=True)
class Guest:
    name: str
    number: int  # from 1, within its family
    family: Family
    host: str  # where it starts


@dataclass(frozen=True)
class Fault:
    do: str
    target: str
    lasts: float | None = None  # None: it is never undone
    limit: float | None = None  # of a slow link, disk or CPU: bits or bytes a second, or cores
    # When it strikes: exactly one of these is set.
    share: float | None = None
    seconds: float | None = None
    moment: str | None = None


@dataclass(frozen=True)
class Scenario:
    name: str
    seed: int
    link: int  # bits a second, like the next two
    cap: int
    tenants: int
    max_pause: float
    racks: dict[str, Rack]
    pools: dict[str, Pool]
    guests: tuple[Guest, ...]
    drained: tuple[str, ...]
    to: tuple[str, ...]  # empty: any other rack
    after: float
    deadline: float
    faults: tuple[Fault, ...]
    libvirt: LibvirtSettings = LibvirtSettings()

    def rack_of(self, host):
        """None for a control host."""
        return None if host in CONTROL_HOSTS else host.rpartition("-h")[0]

    def hosts(self):
        return [host for rack in self.racks.values() for host in rack.hosts]

    def destinations(self):
        return self.to or tuple(rack for rack in self.racks if rack not in self.drained)

    def leaving(self):
        return [guest for guest in self.guests if guest.family.rack in self.drained]

    def domains(self):
        """The guests that libvirt runs."""
        return [guest for guest in self.guests if guest.family.qemu]

    def created(self):
        """The guests that Gangway starts itself."""
        return [guest for guest in self.guests if not guest.family.qemu]

    def with_seed(self, seed):
        return self if seed is None else dataclasses.replace(self, seed=seed)


def positive(parse):
    return where(parse, lambda value: value > 0, "more than 0")


def between(parse, low, high):
    return where(parse, lambda value: low <= value <= high, f"from {low} to {high}")


_pages = where(
    units.size, lambda size: size > 0 and size % units.PAGE == 0, "a positive multiple of 4KiB"
)


def load(file, images_in=None, needs_drain=True):
    """Raises BadInput. Images are looked for beside the file, unless `images_in` is given."""
    file = Path(file)
    top = Table.load(file)
    core, limits, drain = top.table("core"), top.table("limits", {}), top.table("drain", {})
    racks = _read_racks(top)
    pools = _read_pools(top.table("pools", {}))
    libvirt = read_settings(top.table("libvirt", {}))
    bases, images_in = read_bases(top.table("bases", {}), racks), images_in or file.parent
    guests = _read_guests(top.tables("vms", []), racks, pools, bases, images_in, libvirt)
    link = core.take("link", positive(units.bit_rate))
    rack_names = list_of(one_of(racks))
    some_racks = where(rack_names, len, "one rack or more")
    drained = tuple(dict.fromkeys(drain.take("racks", some_racks, REQUIRED if needs_drain else ())))
    elsewhere = where(
        rack_names, lambda to: to and not set(to) & set(drained), "racks that are not drained"
    )
    scenario = Scenario(
        name=top.take("name", text, file.stem),
        seed=top.take("seed", between(integer, 0, 2**63 - 1), 1),
        link=link,
        cap=core.take("cap", positive(units.bit_rate)),
        tenants=core.take("tenants", where(units.bit_rate, link.__ge__, "at most the link"), 0),
        max_pause=limits.take("max_pause", positive(units.seconds), 0.3),
        racks=racks,
        pools=pools,
        guests=guests,
        drained=drained,
        to=tuple(dict.fromkeys(drain.take("to", elsewhere, ()))),
        after=drain.take("after", units.seconds, 10.0),
        deadline=drain.take("deadline", positive(units.seconds), 600.0),
        faults=tuple(_read_fault(table, racks, guests) for table in top.tables("faults", [])),
        libvirt=libvirt,
    )
    for table in (core, limits, drain, top):
        table.finish()
    return scenario


def _read_racks(top):
    racks = {}
    for table in top.tables("racks"):
        name = table.take("name", plain_name)
        if name in racks or name in ROLES or name in CONTROL_HOSTS:
            raise table.error("name", f"{name} is taken")
        if len(racks) == MAX_RACKS:
            raise table.error("name", f"the lab has addresses for {MAX_RACKS} racks")
        count = table.take("hosts", between(integer, 1, 10_000))
        hosts = tuple(f"{name}-h{index:02}" for index in range(1, count + 1))
        memory = table.take("host_memory", positive(units.size))
        cores = table.take("host_cores", positive(integer), None)
        disk = table.take("host_disk", positive(units.byte_rate), None)
        racks[name] = Rack(name, hosts, memory, cores, table.take("libvirt", boolean, False), disk)
        table.finish()
    return racks


def _read_pools(tables):
    pools = {}
    for name in tables.keys():
        table = tables.table(name)
        pools[name] = Pool(
            name,
            size=table.take("size", _pages),
            skew=table.take("skew", between(number, 0, 10), 1.0),
            compress=table.take("compress", compression, 2.0),
        )
        table.finish()
    return pools


def _read_guests(tables, racks, pools, bases, images_in, libvirt):
    guests, names = [], set()
    dealt, used = collections.Counter(), collections.Counter()
    for table in tables:
        family = _read_family(table, racks, pools, bases, images_in)
        if family.name in names:
            raise table.error("name", f"{family.name} is taken")
        if family.is_tiny() and not libvirt.ownership:
            raise table.error("qemu", "a tiny domain's disk needs ownership = true in [libvirt]")
        names.add(family.name)
        rack = racks[family.rack]
        for index in range(1, family.count + 1):
            host = rack.hosts[dealt[rack.name] % len(rack.hosts)]
            dealt[rack.name] += 1
            used[host] += family.memory
            if used[host] > rack.host_memory:
                raise table.error("count", f"these guests exceed the host_memory of {host}")
            if family.image and not Path(family.image.replace("{n}", str(index))).is_file():
                raise table.error("image", f'no file {family.image.replace("{n}", str(index))}')
            guests.append(Guest(f"{family.name}-{index:04}", index, family, host))
    return tuple(guests)


def _read_family(table, racks, pools, bases, images_in):
    qemu = _read_qemu(table)
    image = table.take("image", text, None)
    for key in ("zero", "pools"):
        if image and key in table:
            raise table.error(key, "image takes its place; give one or the other")
    family = Family(
        name=table.take("name", plain_name),
        rack=table.take("rack", one_of(racks)),
        count=table.take("count", between(integer, 1, 1_000_000)),
        memory=table.take("memory", _pages),
        tenant=table.take("tenant", text, ""),
        isolated=table.take("isolated", boolean, False),
        zero=table.take("zero", share, 0.0),
        pools=read_shares(table.table("pools", {}), pools),
        compress=table.take("compress", compression, 2.0),
        dirty=table.take("dirty", units.byte_rate, 0),
        hot=table.take("hot", share, 0.05),
        writes=_read_writes(table),
        burst=_read_burst(table.table("burst")) if "burst" in table else None,
        busy=table.take("busy", between(number, 0, 1024), 0.0),
        image=image and str(Path(images_in).absolute() / image),
        **qemu,
    )
    if "disks" in table and family.qemu != "scripted":
        raise table.error("disks", 'only a domain with the role "scripted" can have local disks')
    disks = read_disks(table, family.rack, int(family.own_disk), pools, bases)
    family = dataclasses.replace(family, disks=disks)
    table.finish()
    if family.zero + sum(family.pools.values()) > 1 + 1e-9:
        raise table.error("pools", "these shares and zero add up to more than 1")
    if family.qemu and not racks[family.rack].libvirt:
        raise table.error("qemu", "its rack needs libvirt = true")
    if family.isolated and not family.tenant:
        raise table.error("isolated", "an isolated guest needs a tenant")
    return family


def _read_qemu(table):
    if "qemu" not in table:
        return {}
    qemu = table.table("qemu")
    role = qemu.take("role", one_of(QEMU_ROLES))
    script = ("zero", "pools", "compress", "dirty", "hot", "writes", "burst")
    for key in ("busy", "image", *(() if role == "scripted" else script)):
        if key in table:
            raise table.error(key, "a QEMU guest's memory and writes are its own")
    keys = {
        "qemu": role,
        "uses": qemu.take("uses", _pages) if role == "scripted" else None,
        "own_disk": qemu.take("own_disk", boolean, False),
        "pattern": qemu.take("pattern", text, None),
        "hardware": read_hardware(qemu),
    }
    qemu.finish()
    return keys


def _read_writes(table):
    if "writes" not in table:
        return DEFAULT_WRITES
    shares = read_shares(table.table("writes"), DEFAULT_WRITES)
    if not math.isclose(sum(shares.values()), 1, abs_tol=1e-6):
        raise table.error("writes", f"the shares add up to {sum(shares.values()):g}, not 1")
    return dict.fromkeys(DEFAULT_WRITES, 0.0) | shares


def _read_burst(table):
    every = table.take("every", positive(units.seconds))
    lasts = table.take("for", where(positive(units.seconds), every.__ge__, "at most `every`"))
    burst = Burst(every, lasts, table.take("dirty", units.byte_rate))
    table.finish()
    return burst


def parse_target(racks, guests):
    places = {*ROLES, *CONTROL_HOSTS, *racks, *(h for rack in racks.values() for h in rack.hosts)}
    places.update(guest.name for guest in guests)
    return where(
        text, places.__contains__, "a host, a rack, a guest, or one of " + ", ".join(ROLES)
    )


def _parse_at(value):
    if text(value) in MOMENTS:
        return {"moment": value}
    percent = re.fullmatch(r"(\d+(?:\.\d+)?)%", value)
    if percent and float(percent[1]) <= 100:
        return {"share": float(percent[1]) / 100}
    try:
        return {"seconds": units.seconds(value)}
    except ValueError:
        raise ValueError(
            f'expected "0%" to "100%", a time, or one of {", ".join(MOMENTS)}; not {value!r}'
        ) from None


def read_limit(table, do):
    match do:
        case "slow-link":
            return table.take("rate", positive(units.bit_rate))
        case "slow-disk":
            return table.take("rate", positive(units.byte_rate), None)
        case "slow-cpu":
            return table.take("cores", between(number, 0.01, 1024))
    return None


def _read_fault(table, racks, guests):
    do = table.take("do", one_of(FAULTS))
    fault = Fault(
        do=do,
        limit=read_limit(table, do),
        target=table.take("target", parse_target(racks, guests)),
        lasts=table.take("for", units.seconds, None),
        **table.take("at", _parse_at),
    )
    table.finish()
    if fault.moment == "start" and fault.target in ROLES:
        raise table.error("target", "a fault at the start needs the name of a host or rack")
    return fault
