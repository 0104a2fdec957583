"""Steps that several scripts of this folder share."""

import json
import sys
import threading
import time
import tomllib
import traceback
from pathlib import Path

import numpy
from common import ask, attempt, json_in
from gangway_lab import tables
from gangway_lab.audit import cap as cap_audit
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

    wait_for(live, 60)


def peaks(lab, begin, end=None):
    """Bits in the fullest second on each uplink, by the lab's samples, between two time.monotonic_ns()."""
    end = end or time.monotonic_ns()
    racks = [uplink["rack"] for uplink in json.loads(lab.layout.description.read_text())["uplinks"]]
    found = {}
    for key, series in cap_audit.load(lab.layout.uplink_samples, racks).items():
        within = (series.before >= begin) & (series.after <= end)
        part = cap_audit.Series(series.before[within], series.value[within], series.after[within])
        found[key] = 8 * cap_audit.fullest_second(part)[0]
    return found


def fullest_second_into(pid, work):
    """Bits into that process's network namespace. The device counts no headers of offloaded segments, so this is too low."""
    rows, done = [], threading.Event()

    def sample():
        while not done.wait(0.005):
            before = time.monotonic_ns()
            (line,) = [
                each
                for each in Path(f"/proc/{pid}/net/dev").read_text().splitlines()
                if "uplink:" in each
            ]
            rows.append((before, int(line.split(":")[1].split()[0]), time.monotonic_ns()))

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        work()
    finally:
        done.set()
        sampler.join()
    return 8 * cap_audit.fullest_second(cap_audit.Series(*numpy.array(rows).T))[0]


def show_peaks(found, cap):
    return ", ".join(f"{rack} {way} {bits / cap:.2f}" for (rack, way), bits in found.items())
