"""Steps that several scripts of this folder share."""

import sys
import tomllib
import traceback

from common import ask, attempt, json_in
from gangway_lab import tables
from harness import wait_for

STILL = {
    "dirty": "0kB/s",
    "pools": {},
    "zero": 0,
    "compress": 1.0,
}  # random pages that never change


def judge(case):
    """`case` returns whether the defect showed, and a verdict of one line."""
    try:
        shown, verdict = case()
    except Exception:
        traceback.print_exc()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("DEFECT: " if shown else "OK: ") + verdict)
    sys.exit(1 if shown else 0)


def last_line(lab, *arguments, **options):
    status, text = attempt(lab, *arguments, **options)
    return status, (text.strip().splitlines() or [""])[-1]


def edit_config(lab, host, change):
    file = lab.layout.host(host).config
    config = tomllib.loads(file.read_text())
    change(config)
    file.write_text(tables.dumps(config))


def coordinator(lab):
    return ask(lab, "status")["coordinator"]


def all_live(lab, count):
    def live():
        status, text = attempt(lab, "host", "list", "--json")
        return status == 0 and sum(host["live"] for host in json_in(text)) == count

    wait_for(live)
