"""A domain has run for long, and gets a new tenant. Its host loses power while Gangway takes it up
again. It is then given up, and stays shut off, although its record had its definition.

A domain that has only just been started meets the same fate. With `control` the power fails after
every domain has been taken up again.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: C4 H4

import os
import signal
import subprocess
import sys
import time
import traceback

from common import ask, lab_up
from domains import xml
from harness import BIN, wait_for
from virt import Hosts, cluster

HOST, NAMES = "r01-h01", [f"web-{n}" for n in range(6)]


def catch_one_being_taken_up(lab):
    """Leaves the host's daemon stopped, with a record that is not `running`."""
    daemon = lab.hosts()[HOST]["pid"]
    unfinished = lambda: {n: vm["state"] for n, vm in lab.vms().items() if vm["state"] != "running"}
    for attempt in range(100):
        line = [BIN / "gangway", "--config", lab.layout.client_config, "vm", "label"]
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        labels = [subprocess.Popen([*line, n, "--tenant", f"t{attempt}"], **quiet) for n in NAMES]
        while any(label.poll() is None for label in labels):
            if unfinished():
                os.kill(daemon, signal.SIGSTOP)
                time.sleep(0.5)  # for a report that is on its way
                if caught := unfinished():
                    for label in labels:
                        label.kill()
                    return caught
                os.kill(daemon, signal.SIGCONT)
    raise RuntimeError("no domain was seen while it was being taken up")


def main():
    document = cluster(hosts=(2, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        for name in NAMES:
            Hosts(lab).connection(HOST).defineXML(xml(name)).create()
        listed = lambda: [name for name, vm in lab.vms().items() if vm["state"] == "running"]
        wait_for(lambda: len(listed()) == len(NAMES))
        print("caught:", catch_one_being_taken_up(lab))
        if "control" in sys.argv:
            os.kill(lab.hosts()[HOST]["pid"], signal.SIGCONT)
            time.sleep(5)
        lab.command("strike", "power-loss", HOST)
        time.sleep(10)
        lab.command("undo")
        hosts, deadline = Hosts(lab), time.monotonic() + 60
        runs = lambda name: any(copy.state == "running" for copy in hosts.copies(name).values())
        while (down := [name for name in NAMES if not runs(name)]) and time.monotonic() < deadline:
            time.sleep(0.5)
        for event in ask(lab, "events"):
            if event["subject"] in down and event["actor"] == "coordinator":
                print("event:", event["kind"], event["subject"], event["text"])
    print(f"DEFECT: {down} stayed shut off" if down else "OK: every domain was restarted")
    return int(bool(down))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
