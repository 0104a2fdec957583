"""What has crossed a lab's uplinks, by the kernel's counters, and which caps they accept."""

import json
import re
import threading
import time
from pathlib import Path

import numpy
from gangway_lab.audit import cap as cap_audit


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


def lowest_cap(lab, rack):
    """In Mbps, as a refusal names it."""
    refusal = lab.gangway("rack", "set-cap", rack, "2Mbps", status=2).stderr
    return int(re.search(r"the least is (\d+) Mbps", refusal)[1])
