"""One bit flips on the disk of a follower of the store, in the key of a rack's cordon. That control host's daemons
are restarted. Its supervisor finds the damage and replaces the member, but its control daemon has by then loaded
the older version of that record from it, and keeps that. It later becomes the coordinator.
With `guest` the bit is in a guest's key, and the store has compacted its history. With `control` no bit flips.
"""

# Slow: client_test.cc forces the same case in seconds.
# Breaks: G1, F1, E3, B3

import json
import signal
import sys
import time
from pathlib import Path

from common import ask, attempt, lab_up
from gangway_lab import processes
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, last_line
from storage_lab import etcd_pid, etcdctl, flip, leaves, root_of_records, store_leader

KEY = b"/gangway/guests/web-0001" if "guest" in sys.argv else b"/gangway/places/r02"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        leads = lambda: ask(lab, "status")["coordinator"]
        is_whole = lambda: all(
            m["healthy"] and not m["learner"] for m in ask(lab, "status")["store"]
        )
        lab.gangway("rack", "set-cap", "r02", "400Mbps")  # an older version of the record
        lab.gangway("cordon", "r02")
        if "guest" in sys.argv:  # as etcd does by itself after a while
            header = json.loads(etcdctl(lab, "control-1", "get", "x", "-w", "json").stdout)[
                "header"
            ]
            assert (
                etcdctl(lab, "control-1", "compact", "--physical", header["revision"]).returncode
                == 0
            )
        name = max(set(CONTROL) - {leads(), store_leader(lab)})
        file = Path(lab.hosts()[name]["data_dir"], "store/etcd/member/snap/db")
        wait_for(lambda: file.read_bytes().count(b"/gangway/places/r02") >= 2)
        time.sleep(1)  # etcd writes its database every 100 ms
        lab.command("strike", "kill", name)
        wait_for(lambda: not etcd_pid(lab, name), 20)
        db = file.read_bytes()
        versions = [(at, db[at : at + size]) for _, at, size in leaves(db, root_of_records(db))]
        at, record = [each for each in versions if each[1][2:].startswith(KEY)][-1]
        if WITH_TRIGGER:
            flip(file, at + record.index(KEY), 0x80)
        lab.command("undo")
        if WITH_TRIGGER:
            wait_for(lambda: "so it is replaced" in lab.layout.host(name).store_log.read_text(), 60)
            wait_for(
                lambda: "so it is replaced" in (log := lab.layout.host(name).store_log.read_text())
                and "and votes" in log.split("so it is replaced")[-1],
                60,
            )
        wait_for(is_whole)
        others = [lab.hosts()[each]["pid"] for each in CONTROL if each != name]
        processes.send(others, signal.SIGSTOP)  # only their control daemons
        try:
            wait_for(
                lambda: f'"coordinator":"{name}"'
                in attempt(lab, "status", "--json", timeout=20)[1].replace(" ", ""),
                90,
            )
        finally:
            processes.send(others, signal.SIGCONT)
        assert leads() == name and is_whole()
        if "guest" in sys.argv:
            status, line = last_line(lab, "drain", "r01", timeout=40)
            last = lab.log("web-0001")[-1]
            runs = processes.is_alive(last["pid"])
            return (
                status == 0 or not runs,
                f"vm list has {list(lab.vms())}; the guest runs on {last['host']}: {runs}; a drain of r01 exits with {status}: {line}",
            )
        (row,) = [
            line
            for line in lab.gangway("rack", "list").stdout.splitlines()
            if line.startswith("r02")
        ]
        return "cordoned" not in row, f"r02 was cordoned, and `rack list` says: {row}"


judge(case)
