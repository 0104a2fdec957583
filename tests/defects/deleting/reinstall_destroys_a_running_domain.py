"""Gangway is removed as operations.md says, its folders are deleted, and it is set up again with a
new store. No host is rebooted, so /run/gangway stays. Two hosts each run a domain named `dns`.
The host that starts second destroys its own. With `control`, /etc/libvirt/gangway is kept.
"""

# Open: expected to fail until this defect is fixed.

import shutil
import time
from pathlib import Path

from common import ask, attempt
from harness import wait_for
from ops import A, B, B2, CONTROL, WITH_TRIGGER, fleet_up, judge, tail, within


def case():
    with fleet_up() as (lab, fleet):
        fleet.start(A, "dns", autostart=True)
        fleet.wait_until_listed({"dns": A})
        fleet.start(B, "dns", autostart=True)
        wait_for(lambda: len(fleet.running()) == 2, 30)
        print("before:", fleet.running())
        for host in A, B, B2:
            lab.command("strike", "kill", host)
            for entry in Path(lab.hosts()[host]["data_dir"]).iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.rmtree(lab.layout.host(host).libvirt / "etc/hooks")
            if WITH_TRIGGER:
                shutil.rmtree(lab.layout.host(host).libvirt / "etc/gangway")
        for name in CONTROL:
            lab.command("strike", "power-loss", name)
            shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
        lab.command("undo", "power-loss")
        lab.command("undo", "kill", B)
        wait_for(
            lambda: attempt(lab, "vm", "list")[0] == 0 and list(fleet.running().values()) == [B], 60
        )
        print("with the first host set up:", fleet.running())
        lab.command("undo")
        states = lambda: {
            host: (copy.state, "autostart" * copy.autostart)
            for host, copy in fleet.copies("dns").items()
        }
        is_dead = lambda: states().get(A, [None])[0] != "running"
        within(20, is_dead)
        time.sleep(3)
        print(
            "with all:",
            fleet.running(),
            "; libvirt:",
            states(),
            "; events:",
            [event["kind"] for event in ask(lab, "events")],
        )
        tail(lab.layout.host(A).log, 3)
        return is_dead(), "a running domain was destroyed" if is_dead() else "both domains run on"


judge(case)
