"""After the handover, and before any try to resume the domain, the destination's daemon and its
new QEMU are killed.

With the argument `control`, only the QEMU is killed.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import ask, lab_up
from gangway_lab import processes
from handover_lab import (
    NotSetUp,
    handed_over_unheard,
    last_drain,
    libvirt_hosts,
    run,
    states,
    within,
)
from virt import Hosts, linux

GUEST, SOURCE = "linux-0001", "r01-h01"


def main():
    with lab_up(libvirt_hosts(linux("memory"))) as lab:
        hosts = Hosts(lab)
        with handed_over_unheard(lab, GUEST) as (drain, qemu, destination):
            print("after the handover, libvirt has:", states(hosts, GUEST))
            if "control" not in sys.argv:
                lab.command("strike", "kill", destination)
            processes.kill([qemu])
        if any(line["host"] != SOURCE for line in lab.log(GUEST)):
            raise NotSetUp("the domain had run at its destination")
        lab.command("undo")
        status = drain.wait(200)
        running = within(30, lambda: "running" in states(hosts, GUEST).values(), 0.5)
        events = [(line["event"], line["host"]) for line in lab.log(GUEST)]
        print(
            "the drain exited with",
            status,
            "and ended with:",
            *(lab.folder / "drain.out").read_text().splitlines()[-3:],
            sep="\n  "
        )
        print(
            "its moves:",
            [(move["outcome"], move.get("reason")) for move in last_drain(lab)["moves"]],
        )
        print(
            "events about it:",
            [each["text"] for each in ask(lab, "events") if each["subject"] == GUEST],
        )
        print("libvirt has:", states(hosts, GUEST), "; vm list has:", list(lab.vms()))
        print("its processors:", events)
        if not running or [event for event, _ in events].count("start") > 1:
            return (
                True,
                "the source's whole paused copy was destroyed, though the domain had never run elsewhere",
            )
        return False, "the domain ran on from its paused copy"


run(main)
