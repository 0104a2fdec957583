"""A rack is cut off. Inside it, an administrator moves domains with `virsh migrate`, and switches
the old host off.

Gangway boots them a second time in another rack, and both copies go on running after the
network is back. Every daemon runs throughout. With `--control` the control hosts are down
instead of the uplink, and nothing is doubled.
"""

# Open: expected to fail until this defect is fixed.

import json
import subprocess
import sys
import time
import traceback

from common import ask, attempt, lab_up
from domains import xml
from harness import wait_for
from virt import Hosts, cluster

OLD, NEW, NAMES = "r01-h01", "r01-h02", ["web-1", "web-2", "web-3"]
CONTROL = "--control" in sys.argv


def main():
    document = cluster(hosts=(2, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        hosts = Hosts(lab)
        for name in NAMES:
            hosts.connection(OLD).defineXML(xml(name)).create()
        wait_for(lambda: time.sleep(0.3) or len(lab.vms()) == len(NAMES), 60)
        time.sleep(3)
        for fault in (
            [("kill", f"control-{n}") for n in (1, 2, 3)] if CONTROL else [("partition", "r01")]
        ):
            lab.command("strike", *fault)
        for name in NAMES:
            subprocess.run(
                [
                    "virsh",
                    "-q",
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
                ],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        time.sleep(5)
        lab.command("strike", "power-loss", OLD)
        time.sleep(10)
        lab.command("undo", "kill" if CONTROL else "partition")

        began, twice, shown = time.monotonic(), {}, None
        while time.monotonic() < began + 60:
            running = {
                name: sorted(h for h, copy in hosts.copies(name).items() if copy.state == "running")
                for name in NAMES
            }
            twice |= {name: places for name, places in running.items() if len(places) > 1}
            if running != shown:
                print(f"{time.monotonic() - began:5.1f} s: libvirt runs {(shown := running)}")
            time.sleep(0.1)
        for event in ask(lab, "events"):
            print("event:", event["kind"], event["subject"], event["text"])
        print("vm list:", {name: (vm["host"], vm["state"]) for name, vm in lab.vms().items()})
        print(f"60 s after the repair, libvirt runs {running}")
        print("status:", attempt(lab, "status")[1].strip())
        print(
            "doctor:",
            [
                (f["severity"], f["text"])
                for f in json.loads(attempt(lab, "doctor", "r02", "--json")[1])["findings"]
            ],
        )
        killed = [name for name in NAMES if NEW not in running[name]]
    print(
        f"DEFECT: ran in two places: {twice}; the original was ended: {killed}"
        if twice or killed
        else "OK: each domain ran only where virsh had put it"
    )
    return int(bool(twice or killed))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
