"""Quantities as scenario files write them. Each parser raises ValueError with an example."""

import re

PAGE = 4096
MIB = 1 << 20
GIB = 1 << 30
SECOND_NS = 1_000_000_000


def _parser(example, factors, convert):
    def parse(text):
        if text == 0 and not isinstance(text, bool):
            return convert(0)
        match = isinstance(text, str) and re.fullmatch(r"(\d+(?:\.\d+)?) ?(\S+)", text)
        if not match or match[2] not in factors:
            raise ValueError(f'expected {example} (units: {", ".join(factors)}), not {text!r}')
        return convert(float(match[1]) * factors[match[2]])

    return parse


size = _parser(
    'a size such as "256MiB"',
    {"B": 1, "KiB": 1 << 10, "MiB": MIB, "GiB": GIB, "TiB": 1 << 40},
    round,
)
bit_rate = _parser(
    'a link rate such as "2.5Gbps"',
    {"bps": 1, "kbps": 1e3, "Kbps": 1e3, "Mbps": 1e6, "Gbps": 1e9, "Tbps": 1e12},
    round,
)
byte_rate = _parser(
    'a write rate such as "2MB/s"',
    {"B/s": 1, "kB/s": 1e3, "KB/s": 1e3, "MB/s": 1e6, "GB/s": 1e9},
    round,
)
seconds = _parser(
    'a time such as "20s"', {"us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600}, float
)


def format_bytes(count):
    for unit, factor in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if count >= factor:
            return f"{count / factor:.1f} {unit}"
    return f"{count:.0f} B"
