"""The lab's own log: what it did and saw, and when. The audit and the report are made from it.

Each line has "event" and "ns" (CLOCK_MONOTONIC), and:

    up          disks, unmeasured     the cluster and its guests run
    stage       cap                   `gangway stage` was started
    staged      status                it has ended
    command     cap, dedup, to, writes  `gangway drain` was started; each guest's writes by then
    returned    status                it has ended; null if the lab gave up on it
    struck      do, target, hosts     a fault took effect
    undone      do, target, hosts
    missed      do, target, why       a fault never struck
    power-off   hosts, since_ns       their processes ended between since_ns and ns
    power-on    hosts
    crashed     host, program, status a daemon ended, and not by the lab's hand
    usage       hosts                 what each host's daemons have used
    virsh-start guest, host           the lab started a domain that a loss of power had stopped
    final_check vms, copies,          Gangway's list of guests, the kernel's,
                definitions, off      the hosts that define each domain, and those without power
"""

import json
import time

from .layout import read_lines


class Events:
    def __init__(self, file):
        self._file = file

    def add(self, event, **fields):
        """Any thread may call. Returns the line's time."""
        line = {"event": event, "ns": time.monotonic_ns(), **fields}
        with open(self._file, "ab", buffering=0) as file:
            file.write(json.dumps(line).encode() + b"\n")
        return line["ns"]

    def read(self):
        return read_lines(self._file)
