"""`gangway drains watch` says "Safe to switch off" of a host that runs a domain, if that host's
libvirt cannot be asked.

After the drain, a domain that had been shut off is started there. The control is the same with
both daemons up.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
import traceback

from common import attempt, lab_up
from domains import xml
from harness import wait_for
from virt import Hosts, cluster, qemu_processes

HOST = "r01-h01"


def main():
    document = cluster(hosts=(2, 2), user="root")
    del document["vms"]
    with lab_up(document) as lab:
        Hosts(lab).connection(HOST).defineXML(xml("web")).create()
        Hosts(lab).connection(HOST).defineXML(xml("batch")).setAutostart(
            1
        )  # shut off, so no drain moves it
        wait_for(lambda: time.sleep(0.3) or len(lab.vms()) == 1, 60)
        last = lambda *words: (lambda status, text: (status, text.strip().splitlines()[-1][:160]))(
            *attempt(lab, *words, timeout=200)
        )
        assert last("drain", HOST, "--max-pause", "20s")[0] == 0
        wrong = []

        def judge(case):
            time.sleep(12)
            assert list(qemu_processes(lab, "batch").values()) == [HOST]
            answers = [last("drains", verb) for verb in ("watch", "report")]
            print(f"{case}: batch runs on {HOST}, and watch and report say {answers}", flush=True)
            wrong.extend([case] * any(status == 0 for status, _ in answers))
            lab.command("undo")
            wait_for(lambda: time.sleep(0.5) or "batch" in lab.vms(), 60)
            Hosts(lab).domain(HOST, "batch").destroy()
            wait_for(lambda: time.sleep(0.5) or last("drains", "watch")[0] == 0, 60)

        Hosts(lab).domain(HOST, "batch").create()
        judge("control")
        for fault in ("kill", "partition"):
            lab.command("strike", fault, HOST)
            Hosts(lab).domain(HOST, "batch").create()
            judge(f"{fault} of its daemon")
        lab.command("strike", "power-loss", HOST)
        lab.command("strike", "kill", HOST)
        lab.command("undo", "power-loss")  # libvirt autostarts the domain
        judge("a reboot, after which its daemon does not start")
    print(
        f"DEFECT: called safe while it runs a domain, after: {wrong}"
        if wrong
        else "OK: the host was never called safe while it ran a domain"
    )
    return int(bool(wrong))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
