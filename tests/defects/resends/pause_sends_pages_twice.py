"""With no fault at all, pausing and resuming a drain makes pages cross the core twice, and
`resent` stays 0.

The guests never write, and their pages are random. So the kernel's count of large packets into
the rack shows each page that crosses again.
"""

# Open: expected to fail until this defect is fixed.

import random
import re
import subprocess
import sys
import time
import traceback

from common import PAGE, ask, attempt, lab_up
from harness import scenario

GUESTS, MIB = 8, 8
DISTINCT = GUESTS * MIB * 256


def drain(pauses):
    family = {"name": "web", "rack": "r01", "count": GUESTS, "memory": f"{MIB}MiB", "compress": 1.0}
    document = scenario(family, hosts=(2, 2), cap="40Mbps")
    document["core"] |= {
        "link": "54Mbps",
        "tenants": "20Mbps",
    }  # a busy core, in whose queues some pages are always under way
    with lab_up(document) as lab:
        nft = ["ip", "netns", "exec", lab.hosts()["r02-h01"]["netns"], "nft"]
        rule = "table ip count { chain in { type filter hook input priority 0; ip saddr 10.1.0.0/16 meta length > 2000 counter; }; }"
        subprocess.run([*nft, "-f", "-"], input=rule, text=True, check=True)
        done = 0
        ask(lab, "drain", "r01", "--max-pause", "5s", "--detach")
        while (
            done < pauses
            and time.sleep(random.uniform(0.2, 0.9)) is None
            and attempt(lab, "drains", "pause")[0] == 0
        ):
            time.sleep(random.uniform(0.1, 0.9))
            attempt(lab, "drains", "resume")
            done += 1
        report = ask(lab, "drains", "watch")
        pages, counter = report["pages"], subprocess.check_output(
            [*nft, "list", "table", "ip", "count"], text=True
        )
        packets, size = map(int, re.search(r"packets (\d+) bytes (\d+)", counter).groups())
        sent = (
            size - 52 * packets - pages["offer_bytes"]
        )  # less the headers of IP and TCP, and all offers
        print(
            f"{done} pauses: {DISTINCT} distinct pages, {pages['crossed']} crossed, resent {report['resent']}, lost_in_flight {pages['lost_in_flight']},"
            f" lacked_bases {pages['lacked_bases']}; {sent} bytes of pages arrived in r02"
        )
        return sent, pages["crossed"] - DISTINCT


def main():
    calm, _ = drain(0)
    steered, twice = drain(20)
    extra = (steered - calm) // PAGE
    print(f"with the pauses, {extra} pages' worth more arrived; the report has {twice} more")
    shown = twice > 0 and extra > 50
    print(
        f"DEFECT: about {extra} pages crossed twice with no failure"
        if shown
        else "OK: no page crossed twice"
    )
    return int(shown)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
