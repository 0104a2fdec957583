"""Reads TOML strictly, so that every complaint names the file, the line and the key; and writes it."""

import difflib
import json
import re
import tomllib

from .errors import BadInput

REQUIRED = object()


class Table:
    """One table of a file. Take each known key from it; finish() refuses whatever is left."""

    def __init__(self, values, file, lines, path=()):
        self._values = dict(values)
        self._file = file
        self._lines = lines
        self._path = path

    @classmethod
    def load(cls, file):
        try:
            text = file.read_text()
            return cls(tomllib.loads(text), file, _find_lines(text))
        except OSError as error:
            raise BadInput(f"{file}: {error.strerror}") from None
        except ValueError as error:
            line = re.search(r"line (\d+)", str(error))
            raise BadInput(f"{file}:{line[1] if line else 1}: {error}") from None

    def keys(self):
        return list(self._values)

    def __contains__(self, key):
        return key in self._values

    def error(self, key, message):
        path = place = (*self._path, key)
        while place and place not in self._lines:  # within an inline table, or absent
            place = place[:-1]
        name = ".".join(part for part in path if isinstance(part, str))
        return BadInput(f"{self._file}:{self._lines.get(place, 1)}: {name}: {message}")

    def take(self, key, parse, default=REQUIRED):
        """`parse` turns the raw value into the result, or raises ValueError."""
        if key not in self._values:
            if default is not REQUIRED:
                return default
            raise self._missing(key)
        try:
            return parse(self._values.pop(key))
        except ValueError as error:
            raise self.error(key, str(error)) from None

    def table(self, key, default=REQUIRED):
        return self._child(self.take(key, of_type(dict, "a table"), default), key)

    def tables(self, key, default=REQUIRED):
        rows = self.take(key, list_of(of_type(dict, f"[[{key}]] tables")), default)
        return [self._child(row, key, index) for index, row in enumerate(rows)]

    def finish(self):
        for key in self._values:
            raise self.error(key, "unknown key")

    def _missing(self, key):
        for misspelt in difflib.get_close_matches(key, self._values, n=1, cutoff=0.7):
            return self.error(misspelt, f"unknown key; {key} is missing")
        return self.error(key, "this key is required")

    def _child(self, values, *path):
        return Table(values, self._file, self._lines, (*self._path, *path))


def _find_lines(text):
    """The line of each header and key, by path. tomllib keeps no positions."""
    lines, table, rows = {}, (), {}

    def split(dotted):
        return tuple(part.strip(" \t\"'") for part in dotted.split("."))

    for number, line in enumerate(text.splitlines(), 1):
        if header := re.match(r"\s*(\[\[?)([^\]]+)\]", line):
            table, parts = (), split(header[2])
            for depth, part in enumerate(parts, 1):
                table += (part,)
                if header[1] == "[[" and depth == len(parts):
                    rows[table] = rows.get(table, -1) + 1
                table += (rows[table],) if table in rows else ()
            path = table
        elif key := re.match(r"\s*([^#=\[{]+)=", line):
            path = table + split(key[1])
        else:
            continue
        for length in range(1, len(path) + 1):
            lines.setdefault(path[:length], number)
    return lines


def of_type(kind, description):
    def parse(value):
        if not isinstance(value, kind) or (isinstance(value, bool) and kind is not bool):
            raise ValueError(f"expected {description}, not {value!r}")
        return value

    return parse


def list_of(parse):
    return lambda values: [parse(value) for value in of_type(list, "a list")(values)]


def where(parse, holds, requirement):
    def checked(value):
        result = parse(value)
        if not holds(result):
            raise ValueError(f"{value!r} is out of range: it must be {requirement}")
        return result

    return checked


def one_of(choices):
    choices = list(choices)
    return where(text, choices.__contains__, "one of " + ", ".join(choices))


text = of_type(str, "a string")
boolean = of_type(bool, "true or false")
integer = of_type(int, "an integer")
number = of_type((int, float), "a number")


def dumps(document):
    """Top-level dictionaries become tables, lists of them arrays of tables, deeper ones inline."""

    def inline(value):
        if isinstance(value, dict):
            return "{ " + ", ".join(pairs(value)) + " }"
        if isinstance(value, list):
            return "[" + ", ".join(map(inline, value)) + "]"
        return json.dumps(value, default=str, ensure_ascii=False)

    def pairs(table):
        return [f"{key} = {inline(value)}" for key, value in table.items() if value is not None]

    head, body = {}, []
    for key, value in document.items():
        if isinstance(value, dict):
            body += ["", f"[{key}]", *pairs(value)]
        elif isinstance(value, list) and value and isinstance(value[0], dict):
            for row in value:
                body += ["", f"[[{key}]]", *pairs(row)]
        else:
            head[key] = value
    return "\n".join(pairs(head) + body) + "\n"
