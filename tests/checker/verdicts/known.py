"""Which promises the open defects of tests/defects break. Their scripts are read here, not run."""

import re
from pathlib import Path

DEFECTS = Path(__file__).resolve().parents[2] / "defects"

# For each folder, what its scripts break, and then the exceptions, by a part of the script's name.
# A script may name its promises itself, in a line such as "# Breaks: A5 H4".
BREAKS = {
    "memory": ("A1", {"harmless_write": "C10", "swapped_pages": "A1 C11"}),
    "arrival": (
        "A2 B4",
        {
            "cache_unsafe": "B4",
            "definition_refused": "H3 B4",
            "next_boot": "H5",
            "domain_lost": "A6 C8",
            "cannot_resume": "A6",
            "intact_copy": "B4 C8",
            "long_pause": "E11",
            "paused_copy": "A5",
        },
    ),
    "disks": ("H5 B4", {"qcow2_header": "I3"}),
    "doubled": ("A5 H4 B1", {"accepted_backup": "A5", "flipped_bit": "A5 G4", "one_name": "A5"}),
    "boot": ("B4 H4", {"old_managed_save": "B4", "leaves_its_variables": "H3"}),
    "deleting": (
        "B4",
        {
            "clock_jump": "D4",
            "checkpoints": "H3 B4",
            "edit_in_the_pause": "H3 B4",
            "erases_the_report": "E11",
            "delete_replicas": "B3 D3",
        },
    ),
    "meanwhile": ("H3", {"resumes_suspended": "H2", "stays_paused": "A2", "hangs_it": "A4"}),
    "vault": (
        "D3",
        {
            "outlasts": "E5",
            "hung_disk": "A4 E15",
            "failed_sync": "A4",
            "empty_disk": "D1 A7 B2",
            "called_lost": "A6 A7",
            "in_epochs": "A6",
            "daemon_down": "A6",
        },
    ),
    "store": ("G1", {"old_files": "B2 G1", "snapshot_is_erased": "B3 G2"}),
    "hostile": (
        "I2",
        {"attribute": "I3", "planted_domain": "I2 I3", "crashes": "I2 F12", "abort": "I2 F12"},
    ),
    "safe": (
        "E1 E4 H6",
        {
            "clock_set_back": "E4",
            "double_slash": "F1",
            "members": "E2",
            "hung_member": "E2",
            "joined_drain": "E1 E3",
            "late_uncordon": "E3 F3",
            "new_address": "G1",
            "no_alert": "F11",
            "host_list": "F1",
            "last_control_daemon": "E2",
            "resends_pages": "A8",
        },
    ),
    "down": (
        "A6 C4",
        {
            "autostart": "H3 H4",
            "cannot_end": "A4 E5",
            "never_taken_up": "H1",
            "say_restored": "C6 C7",
            "as_restored": "C6",
            "listed_as_running": "F2",
            "is_forgotten": "C4",
            "domain_is_forgotten": "H1 H4 C4 C6",
            "paused_drain": "C4",
            "cordoned_host": "E3",
        },
    ),
    "paused": (
        "C3",
        {"stopped_daemon": "C2 H10", "throttle_stays": "J5", "from_starting": "I6"},
    ),
    "stalls": (
        "B5",
        {"unreadable": "G4", "crashes": "G4 F12", "watchers": "F12", "strand_a_move": "A4"},
    ),
    "answers": (
        "E10",
        {
            "clock_ahead": "J10",
            "doctor": "H9 E10",
            "group_rule": "E12",
            "idle_store": "F12",
            "label": "H8 B3",
            "pause_alert": "C3",
            "repeated_drain": "E9",
            "repeated_reboot": "F3",
            "vm_create": "F4",
        },
    ),
    "cap": ("A10", {}),
    "resends": ("A8 A9", {}),
}


def open_defects():
    """Yields (script, its promises). Those are unknown for a folder that is not in the table."""
    for script in sorted(DEFECTS.glob("*/*.py")):
        text = script.read_text()
        if re.search(r"(?m)^# Open:", text):
            usual, exceptions = BREAKS.get(script.parent.name, ("", {}))
            fitting = [promises for part, promises in exceptions.items() if part in script.stem]
            named = re.findall(r"(?m)^# Breaks: (.*)", text)
            promises = re.findall(r"[A-J]\d+", [usual, *fitting, *named][-1])
            yield f"{script.parent.name}/{script.stem}", promises
