"""After `virsh migrate` a running domain is in no record for some seconds, although every daemon
is up.

If its new host loses power then, nothing restarts it and no event tells of it. The control is a
domain that arrived earlier.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import sys
import time
import traceback

from common import ask, lab_up
from domains import xml
from harness import wait_for
from virt import Hosts, cluster

OLD, NEW, NAMES = "r01-h01", "r02-h01", [f"web-{n}" for n in range(6)]


def main():
    document = cluster(hosts=(2, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        hosts = Hosts(lab)
        for name in NAMES:
            hosts.connection(OLD).defineXML(xml(name)).create()
        wait_for(lambda: time.sleep(0.3) or len(lab.vms()) == len(NAMES), 60)
        moved = []
        for name in NAMES:  # until one is seen to be missing
            line = [
                "virsh",
                "-c",
                hosts.uris[OLD],
                "migrate",
                "--live",
                "--p2p",
                "--tunnelled",
                "--persistent",
                "--undefinesource",
                name,
                hosts.uris[NEW],
            ]
            subprocess.run(line, check=True, stdout=subprocess.DEVNULL)
            moved.append(name)
            place = wait_for(
                lambda: (host := lab.vms().get(name, {}).get("host", "no host")) != OLD and host, 30
            )
            print(f"{name} runs on {NEW}, and vm list has it on {place}")
            if place != NEW and len(moved) > 1:
                break
            wait_for(lambda: name in lab.vms(), 30)
        lab.command("strike", "power-loss", NEW)
        time.sleep(20)
        lab.command("undo")
        time.sleep(20)
        states = {
            name: {host: copy.state for host, copy in Hosts(lab).copies(name).items()}
            for name in moved
        }
        print("after a loss of power there:", states)
        print(
            "events:",
            [(event["kind"], event["subject"]) for event in ask(lab, "events")],
            "vm list:",
            sorted(lab.vms()),
        )
    down = [name for name in moved if "running" not in states[name].values()]
    print(
        f"DEFECT: {down} ran when its host lost power, and was neither restarted nor reported"
        if down
        else "OK: every domain was restarted"
    )
    return int(bool(down))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
