"""A host's libvirt is rolled back from 11.3 to 9.0, which cannot read the running domain's status file.
libvirt lists no active domain, but its QEMU runs on. The daemon has been tracking that very process, and
goes by libvirt's list alone. Control: libvirtd is restarted in the same version."""

# Slow: the drain waits for a minute; local_system_test.cc has the rule.

import os
from pathlib import Path

os.environ["GANGWAY_LAB_OVERLAY"] = str(Path("build/backports/usr").resolve())

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, within
from virt import qemu_processes

HOST = "r01-h01"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST)
        lab.command("strike", "kill-libvirtd", HOST)
        if WITH_TRIGGER:  # this host's next libvirtd starts without the overlay
            enter = lab.layout.host(HOST).enter
            lines = enter.read_text().splitlines(keepends=True)
            enter.write_text(
                "".join(each for each in lines if os.environ["GANGWAY_LAB_OVERLAY"] not in each)
            )
        lab.command("undo", "kill-libvirtd")
        fleet.wait_for_libvirtd(HOST)
        print("libvirt", fleet.connection(HOST).getLibVersion(), "has", fleet.copies("db"))
        assert (fleet.active("r01") == {}) == WITH_TRIGGER and qemu_processes(lab, "db")

        client = fleet.spawn("drain", "r01", *PAUSE)
        within(90, lambda: client.poll() is not None)
        print(client.said())
        left = [pid for pid, host in qemu_processes(lab, "db").items() if host == HOST]
        return client.returncode == 0 and bool(left), (
            f"the drain exited with {client.returncode}, and {HOST} has {len(left)} QEMU of db"
        )


judge(case)
