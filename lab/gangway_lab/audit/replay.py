"""What follows from guests being deterministic: their memory at any write, and the floor."""

import json
import tempfile

from .. import linux, qemu_guests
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
        if line.get("loaded") and "sha256" in line and not record.family(name).qemu
    ]
    for (name, line), right in zip(loaded, linux.in_parallel(is_right, loaded)):
        if not right:
            yield f"{name} resumed on {line['host']} with memory that differs from its replay"


def _disks(layout, guest, command):
    return [
        {
            "spec": str(layout.disk_spec(guest.name, disk.device)),
            "writes": command["disk_writes"][guest.name][index],
            "base_must_cross": bool(disk.base) and set(disk.base.racks).isdisjoint(command["to"]),
        }
        for index, disk in enumerate(guest.family.disks)
    ]


def floor(layout, record):
    """floor_bytes, floor_seconds and content, as lab/README.md defines them."""
    scenario, command = record.scenario, record.last("command")
    if command.get("floor"):
        return command["floor"]  # from `gangway-lab floor`
    if not all(
        layout.guest_snapshot(guest.name).exists()
        for guest in qemu_guests.with_snapshots(scenario.guests)
    ):
        return dict.fromkeys(("floor_bytes", "floor_seconds", "content"))  # the lab is down
    guests = [
        {
            "spec": str(layout.guest_spec(guest.name)),
            "writes": command["writes"][guest.name],
            "rack": guest.family.rack,
            "leaving": guest.family.rack in scenario.drained,
            "disks": _disks(layout, guest, command),
        }
        for guest in scenario.guests
        if guest.family.rack in (*scenario.drained, *command["to"])
    ]
    with tempfile.TemporaryDirectory() as folder:
        write_json(f"{folder}/guests.json", {"guests": guests})
        found = _guest_tool("floor", f"{folder}/guests.json")
    uplinks = max(1, min(len(scenario.drained), len(command["to"])))
    busiest = max([found["floor_bytes"] / uplinks, *found["rack_bytes"].values()])
    return {
        "floor_bytes": found["floor_bytes"],
        "floor_seconds": busiest * 8 / record.cap(),
        "content": {key: count for key, count in found.items() if key.endswith("pages")},
    }
