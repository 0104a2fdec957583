"""The parts of a scenario that describe local disks: [bases] and [[vms.disks]]."""

from collections.abc import Collection
from dataclasses import dataclass

from . import units
from .tables import Table, list_of, one_of, text, where
from .values import compression, plain_name, read_shares, share

CLUSTER = 64 << 10
MOST_DISKS = 20  # of one guest; each takes a PCI slot


@dataclass(frozen=True)
class Base:
    name: str
    size: int
    compress: float
    racks: tuple[str, ...]  # whose hosts have it at first


@dataclass(frozen=True)
class Disk:
    device: str  # such as vda
    size: int
    uses: int
    format: str
    base: Base | None
    pools: dict[str, float]
    compress: float
    dirty: int
    hot: float


_clusters = where(units.size, lambda size: size % CLUSTER == 0, "a multiple of 64KiB")
_size = where(_clusters, lambda size: units.MIB <= size <= 1 << 43, "from 1MiB to 8192GiB")


def read_bases(tables: Table, racks: Collection[str]) -> dict[str, Base]:
    bases = {}
    for name in tables.keys():
        table = tables.table(name)
        try:
            plain_name(name)
        except ValueError as error:
            raise tables.error(name, str(error)) from None
        bases[name] = Base(
            name,
            size=table.take("size", _size),
            compress=table.take("compress", compression, 2.0),
            racks=tuple(table.take("racks", list_of(one_of(racks)), racks)),
        )
        table.finish()
    return bases


def read_disks(
    vms: Table, rack: str, first: int, pools: Collection[str], bases: dict[str, Base]
) -> tuple[Disk, ...]:
    """The disks of one [[vms]] table. `first` says how many other disks come before them."""
    tables = vms.tables("disks", [])
    if len(tables) > MOST_DISKS:
        raise vms.error("disks", f"a guest has room for {MOST_DISKS} disks")
    return tuple(
        _read_disk(table, f"vd{chr(ord('a') + index)}", rack, pools, bases)
        for index, table in enumerate(tables, first)
    )


def _read_disk(
    table: Table, device: str, rack: str, pools: Collection[str], bases: dict[str, Base]
) -> Disk:
    size = table.take("size", _size)
    base = table.take("base", where(text, bases.__contains__, "the name of a [bases] table"), None)
    disk = Disk(
        device,
        size,
        uses=table.take("uses", where(_clusters, size.__ge__, "at most the size"), 0),
        format=table.take("format", one_of(("qcow2", "raw")), "qcow2"),
        base=bases.get(base),
        pools=read_shares(table.table("pools", {}), pools),
        compress=table.take("compress", compression, 2.0),
        dirty=table.take("dirty", units.byte_rate, 0),
        hot=table.take("hot", share, 0.05),
    )
    table.finish()
    if sum(disk.pools.values()) > 1 + 1e-9:
        raise table.error("pools", "these shares add up to more than 1")
    if disk.base and disk.format != "qcow2":
        raise table.error("base", "only a qcow2 disk can have a base")
    if disk.base and disk.base.size > size:
        raise table.error("base", f"{base} is larger than this disk")
    if disk.base and rack not in disk.base.racks:
        raise table.error("base", f"the hosts of {rack} do not have {base}; add it to its racks")
    return disk
