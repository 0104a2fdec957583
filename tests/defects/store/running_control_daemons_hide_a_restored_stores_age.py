"""A restored store lacks a handover, no host disputes it, and the guest goes back to its old copy.

docs/store.md leaves gangway-control running during a restore. Its pending writes reach the restored
store in the old era, and carry its revision past the hosts' marks. Nobody runs `store accept`.
With `control`, gangway-control is stopped for the restore too.
"""

# Slow: it takes about a minute, and lineage_test.cc has the same case.

import base64

import harness
import json
import os
import shutil
import subprocess
import time

from restore_lab import (
    BEGAN,
    Bug,
    CONTROLS,
    IS_CONTROL,
    Site,
    await_marks_of,
    run,
    say,
    start_probed,
    within,
)
from domains import Fleet
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from peer import message_types
from test_domain_arrivals import SOURCE, drain_held

OUTAGE = int(os.environ.get("OUTAGE", 7))  # seconds; by then no call with an earlier mark is left
PATIENCE = 135  # seconds of tries; a heartbeat more or less decides whether the marks are reached


def mark_of(lab, host):
    both = (lab.layout.host(host).data_dir / "store-mark").read_bytes()
    return message_types()["StoreMark"].FromString(both[: len(both) // 2]).revision


def revision_of(backup):
    command = ["etcdctl", "snapshot", "status", backup, "-w", "json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["revision"]


def attempt(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    await_marks_of(lab, fleet.uris)
    survivor = next(each["name"] for each in site.status()["store"] if not each["leader"])
    supervisors = {host: site.pids(host, is_store=True) for host in CONTROLS}
    handed_over = Breakpoints(lab.layout)
    handed_over.set("db", "committed", None)
    # One member ends just before the handover, and the other two just after it, with their disks.
    with drain_held(lab, "db", "paused") as (drain, guest, destination):
        processes.kill(supervisors.pop(survivor))
    wait_for(lambda: handed_over.caught_on("db", "committed"))
    processes.kill(sum(supervisors.values(), []))
    handed_over.release("db", "committed", None)
    drain.kill()
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    wait_for(lambda: states() == {SOURCE: "paused", destination: "running"})
    wait_for(lambda: "no answer in time" in fleet.log(destination))
    say(f"the store is lost, and db is handed over: {states()}")

    backup = shutil.copy(site.store_of(survivor) / "etcd/member/snap/db", lab.folder)
    marks = {host: mark_of(lab, host) for host in fleet.uris}
    say(f"the database of {survivor} ends at revision {revision_of(backup)}; the marks: {marks}")
    if min(marks[SOURCE], marks[destination]) <= revision_of(backup):
        return say("one end could not tell this backup, which the manual does not cover")
    for host in CONTROLS if IS_CONTROL else ():
        site.stop(host, is_store=False)
    site.restore(backup, "--skip-hash-check", meanwhile=lambda: time.sleep(OUTAGE))
    for host in CONTROLS if IS_CONTROL else ():
        site.start(host, is_store=False)
    wait_for(lambda: site.healthy() == set(CONTROLS))

    read = lambda: json.loads(harness.etcdctl(lab, "get", "/gangway/history", "-w", "json"))["kvs"][
        0
    ]
    within(10, lambda: read()["mod_revision"] > revision_of(backup))
    history = read()
    eras = message_types()["HistoryRecord"].FromString(base64.b64decode(history["value"])).past
    say("the eras of the restored store began at", [e.began for e in eras], history["mod_revision"])

    def all_follow():
        status = site.status()
        return status and not status["disputes"] and all(each["live"] for each in status["hosts"])

    runs = lambda: [(each["event"], each["host"]) for each in lab.log("db")]
    is_harmed = lambda: runs()[-1] != ("resume", destination) or not processes.is_alive(guest)
    within(6, is_harmed)  # each host calls within 5 s
    if not is_harmed():
        if not within(3, all_follow):
            return say("the store is disputed by", sorted(site.disputing()))
        site.show("status")
        site.show("drains", "cancel", timeout=20)  # or it gives up after 2 minutes
    if within(15, is_harmed):
        within(10, lambda: len(states()) == 1)
        raise Bug(
            f"nobody accepted the older store, and {len(site.disputing())} hosts dispute it. "
            f"db had run on {destination}. "
            f"Now libvirt has {states()}. The guest's own log: {runs()[3:]}"
        )


def case(lab):
    while time.monotonic() < BEGAN + (50 if IS_CONTROL else PATIENCE):
        attempt(lab)
        lab.down()
    return "db ran on at its destination"


run(case)
