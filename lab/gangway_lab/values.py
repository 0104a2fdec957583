"""Kinds of value that several tables of a scenario have."""

import re
from collections.abc import Iterable

from .tables import Table, number, text, where

plain_name = where(
    text,
    re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,47}").fullmatch,
    "up to 48 letters, digits, dots, dashes and underscores",
)
share = where(number, lambda value: 0 <= value <= 1, "from 0 to 1")
compression = where(number, lambda value: 1 <= value <= 32, "from 1 to 32")


def read_shares(table: Table, known: Iterable[str]) -> dict[str, float]:
    shares = {name: table.take(name, share) for name in known if name in table}
    table.finish()
    return shares
