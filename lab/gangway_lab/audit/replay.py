"""What follows from guests being deterministic: their memory at any write, and the floor."""

import json
import tempfile

from .. import linux
from ..layout import program, write_json


def _guest_tool(*arguments):
    return json.loads(linux.tool(program("gangway-guest"), *arguments))


def check_witnesses(layout, record):
    """Each copy that was given its memory, by a move or a restore, began with exactly the right."""

    def is_right(item):
        name, line = item
        replay = _guest_tool("image", "--spec", layout.guest_spec(name), "--writes", line["writes"])
        return replay["sha256"] == line["sha256"]

    loaded = [
        (name, line)
        for name, lines in record.logs.items()
        for line in lines
        if line.get("loaded") and "sha256" in line
    ]
    for (name, line), right in zip(loaded, linux.in_parallel(is_right, loaded)):
        if not right:
            yield f"{name} resumed on {line['host']} with memory that differs from its replay"


def floor(layout, record):
    """floor_bytes and floor_seconds, as docs/lab.md defines them."""
    scenario, command = record.scenario, record.last("command")
    guests = [
        {
            "spec": str(layout.guest_spec(guest.name)),
            "writes": command["writes"][guest.name],
            "rack": guest.family.rack,
            "leaving": guest.family.rack in scenario.drained,
        }
        for guest in scenario.guests
        if guest.family.rack in (*scenario.drained, *command["to"])
    ]
    with tempfile.TemporaryDirectory() as folder:
        write_json(f"{folder}/guests.json", {"guests": guests})
        found = _guest_tool("floor", f"{folder}/guests.json")
    uplinks = max(1, min(len(scenario.drained), len(command["to"])))
    busiest = max([found["floor_bytes"] / uplinks, *found["rack_bytes"].values()])
    return found["floor_bytes"], busiest * 8 / record.cap()
