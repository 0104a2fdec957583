"""A guest finds on its local disk all that it was told is written, and only its host has that disk."""

from collections.abc import Iterator

from ..story import Story
from .drains import span

CHUNK_BYTES = 64 << 10
Objections = Iterator[tuple[str, float, str]]


def no_write_is_lost(s: Story) -> Objections:
    for name, rows in s.r.get("writes", {}).items():
        for (_, there, earlier, *_), (at, host, number, *_) in zip(rows, rows[1:]):
            if number < earlier:
                yield "Q2 Q4", at, f"{name} is at write {number} on {host}, after {earlier} on {there}"
        for at, host, _, wrong, _ in rows:
            if wrong:
                yield "Q1 Q4", at, f"{name} has read a wrong block, as seen on {host}"


def only_its_host_has_the_disk(s: Story) -> Objections:
    for rest in s.r["rests"] if "writes" in s.r else ():
        for name, found in rest["libvirt"].items():
            holders = [host for host, files in rest["files"].items() if name in files]
            if holders != list(found["copies"]):
                yield "Q2 Q3", rest[
                    "at"
                ], f"{name} is on {[*found['copies']]}, and its disk on {holders}"


def chunks_cross_once(s: Story) -> Objections:
    """Or they are reported. A drain that was struck is not judged."""
    for drain in s.sightings:
        begin, end, last = span(s, drain)
        begin = min([begin, *(call.begin for call, _ in s.stagings.get(drain, ()))])
        twice = sum(g.get("chunks_twice", 0) for g in s.r["gangs"] if begin <= g["begin"] <= end)
        if twice and last["state"] == "FINISHED" and not s.struck(begin - 5, end + 1):
            if twice > (reported := last["pages"]["disk_bytes_resent"] // CHUNK_BYTES):
                yield "Q5", end, f"{twice} chunks crossed again in {drain}, which reports {reported}"


RULES = (no_write_is_lost, only_its_host_has_the_disk, chunks_cross_once)
