"""Reads a host's log of arrivals (lab/README.md)."""

import hashlib
import struct
from dataclasses import dataclass

from .units import PAGE

HEADER = struct.Struct("<IIQQQQQ")
ARRIVED, KEPT, SYNCED, CHUNKS = 1, 2, 3, 4
DIGEST = 32
ZERO_PAGE = hashlib.sha256(bytes(PAGE)).digest()[:8]


@dataclass(slots=True)
class Batch:
    host: str
    ns: int
    wire_bytes: int
    gang: int
    tenant: int
    pages: int
    names: bytes  # the first 8 bytes of each page's SHA-256, which is enough to count by
    kept: bool = False
    synced: bool = False
    kept_ns: int = 0  # 0 if it is not known
    disk_calls: int = 0  # if so, it is of a local file, and has no pages
    chunks: bytes = b""  # as `names`, for those that were claimed in the rack


def read(file, host):
    """A record that a crash has cut short at the end is left out."""
    data = memoryview(file.read_bytes() if file.exists() else b"")
    batches, by_id, at = [], {}, 0
    while at + HEADER.size <= len(data):
        kind, pages, number, wire_bytes, ns, gang, tenant = HEADER.unpack_from(data, at)
        first, at = at + HEADER.size, at + HEADER.size + pages * DIGEST
        if at > len(data):
            break
        names = data[first:at].cast("Q")[:: DIGEST // 8].tobytes() if pages else b""
        if kind == ARRIVED:
            by_id[number] = Batch(host, ns, wire_bytes, gang, tenant, pages, names)
            batches.append(by_id[number])
        elif kind == CHUNKS:
            of_disk = dict(kept=True, synced=True, disk_calls=1, chunks=names)
            batches.append(Batch(host, ns, wire_bytes, gang, tenant, 0, b"", **of_disk))
        elif kind == KEPT and number in by_id:
            by_id[number].kept, by_id[number].kept_ns = True, ns
        elif kind == SYNCED and number in by_id:
            by_id[number].synced = True
    return batches
