"""libvirtd is killed during a domain's quiet stop, and started again at once. The drain's retry
moves the paused domain.

With the argument `control`, the drain is paused while libvirtd returns, so that no retry comes
before the reconciler.
"""

import sys
import time

from common import lab_up
from gangway_lab.breakpoints import Breakpoints
from handover_lab import libvirt_hosts, run, show_log, start_drain, states, within
from harness import wait_for
from virt import Hosts, linux

GUEST, SOURCE = "linux-0001", "r01-h01"


def main():
    with lab_up(libvirt_hosts(linux("memory"))) as lab:
        log = lab.layout.host(SOURCE).log
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "stopping", None)
        drain = start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "stopping"))
        lab.command("strike", "kill-libvirtd", SOURCE)
        breakpoints.release(GUEST, "stopping", None)
        wait_for(lambda: "aborted" in log.read_text())
        if "control" in sys.argv:
            lab.gangway("drains", "pause")
        lab.command("undo", "kill-libvirtd")
        if "control" in sys.argv:
            time.sleep(10)
            lab.gangway("drains", "resume")
        status = drain.wait(200)
        hosts = Hosts(lab)
        running = within(120, lambda: "running" in states(hosts, GUEST).values(), 0.5)
        show_log(lab, SOURCE, "guest=", last=14)
        print(
            "the drain exited with",
            status,
            "and said:",
            (lab.folder / "drain.out").read_text().splitlines()[-1],
        )
        print("libvirt has:", states(hosts, GUEST), "; vm list says:", lab.vms()[GUEST]["state"])
        print("its processors:", [(line["event"], line["host"]) for line in lab.log(GUEST)])
        if not running:
            return (
                True,
                "a domain that was running before the drain is paused for good, though every fault has ended",
            )
        return False, "the domain runs"


run(main)
