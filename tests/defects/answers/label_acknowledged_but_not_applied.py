"""`gangway vm label --isolated` exits with 0 and logs an event, but the domain gets no label.

The domain has just left its host by `virsh migrate`, and that host has not been able to tell
the ledger yet.
"""

import subprocess
import sys
import time
import traceback

from common import ask, attempt, lab_up
from domains import xml
from harness import wait_for
from virt import Hosts, cluster

OLD, NEW = "r02-h02", "r02-h01"


def main():
    document = cluster(hosts=(1, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        hosts = Hosts(lab)
        for name in ("stays", "leaves"):
            hosts.connection(OLD).defineXML(xml(name)).create()
        wait_for(lambda: time.sleep(0.3) or len(lab.vms()) == 2)
        virsh = lambda host, *words: subprocess.run(
            ["virsh", "-c", hosts.uris[host], *words], check=True, capture_output=True, text=True
        ).stdout

        # For a few seconds the old host's calls to the ledger are lost. A short partition does the same, but then the timing matters.
        old = lab.hosts()[OLD]
        nft = lambda script: subprocess.run(
            ["ip", "netns", "exec", old["netns"], "nft", "-f", "-"],
            input=script,
            text=True,
            check=True,
        )
        nft(
            f"table ip late {{ chain out {{ type filter hook output priority 0; ip saddr {old['address']} ip daddr 10.0.0.0/24 tcp dport 7420 drop; }}; }}"
        )
        virsh(
            OLD,
            "migrate",
            "--live",
            "--p2p",
            "--tunnelled",
            "--persistent",
            "--undefinesource",
            "leaves",
            hosts.uris[NEW],
        )
        time.sleep(5)
        said = {
            name: attempt(
                lab, "--timeout", "10s", "vm", "label", name, "--tenant", "bank", "--isolated"
            )[::-1]
            for name in ("leaves", "stays")
        }
        nft("delete table ip late")
        time.sleep(10)

        listed, events, wrong = lab.vms(), ask(lab, "events"), []
        for name, host in (("stays", OLD), ("leaves", NEW)):
            labelled = 'isolated="true"' in virsh(host, "dumpxml", name)
            logged = any(event["kind"] == "label" and event["subject"] == name for event in events)
            print(
                f"{name}: exit {said[name][1]}, {said[name][0].strip()[-150:]!r}; event: {logged}; isolated in libvirt: {labelled}; in vm list: {listed[name]['isolated']}"
            )
            wrong += [name] * (said[name][1] == 0 and not labelled)
    print(
        f"DEFECT: vm label reported success for {wrong}, and labelled nothing"
        if wrong
        else "OK: each label was applied or refused"
    )
    return int(bool(wrong))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
