"""A drain's request to shut a guest down takes effect after `drains cancel` and `uncordon` have returned.

The host's daemon is stopped as the request is sent, and goes on later. Meanwhile the drain is cancelled,
the group loses --shut-down, and the rack is uncordoned. In the control the daemon is stopped for as
long, but the drain is cancelled before it sends the request. LATE=SECONDS keeps the daemon stopped for longer.
"""

# Slow: it waits for a stopped daemon.

import libvirt_qemu
import os
import time

from faults_lab import (
    Bug,
    CONTROL,
    OBEDIENT,
    ask,
    attempt,
    drain_held,
    run,
    say,
    spawn,
    watch,
    within,
)
from domains import Fleet, disk
from harness import wait_for


def case(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    watch(lab, "web")
    leader = next(rack["leader"] for rack in ask(lab, "status")["racks"] if rack["name"] == "r01")
    (host,) = {"r01-h01", "r01-h02"} - {leader}
    (image := lab.layout.guests / "builder.img").write_bytes(OBEDIENT.ljust(1 << 20, b"\0"))
    builder = fleet.start(
        host, "builder", devices=disk(image).replace("'raw'", "'raw' cache='unsafe'")
    )
    wait_for(lambda: "0x0100" in libvirt_qemu.qemuMonitorCommand(builder, "i /h 0x602", 1))
    fleet.start(leader, "web")
    fleet.wait_until_listed({"builder": host, "web": leader})
    lab.gangway("vm", "label", "builder", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")

    with drain_held(lab, "web", "paused") as (drain, _):
        lab.command("strike", "pause", host)
        if CONTROL:
            spawn(lab, "drains", "cancel")
            wait_for(lambda: ask(lab, "drains", "list")[0]["state"] != "RUNNING")
    within(
        5 if CONTROL else 30, lambda: any(e["kind"] == "shutdown" for e in lab.events("builder"))
    )
    attempt(lab, "drains", "cancel")
    drain.wait(100)
    say(drain.said()[-900:])
    assert attempt(lab, "group", "delete", "spare")[0] == 0
    assert attempt(lab, "uncordon", "r01")[0] == 0
    time.sleep(float(os.environ.get("LATE", 0)))
    assert builder.isActive()

    lab.command("undo", "pause")
    if within(15, lambda: not builder.isActive()):
        attempt(lab, "events")
        raise Bug(
            "the drain had ended as cancelled, and the rule and the cordon were gone. Then builder was shut down"
        )
    return "builder runs"


run(case)
