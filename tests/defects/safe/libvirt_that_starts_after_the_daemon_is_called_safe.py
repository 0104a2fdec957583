"""A host has no libvirt_uri. Its daemon looks for /run/libvirt only once, as it starts. If libvirt is
installed or first started later in that boot, the host is never asked, and is called safe while it runs
a domain. Control: libvirtd starts first."""

# Slow: the drain waits for a minute; local_system_test.cc has the rule.

import shutil

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site

HOST = "r01-h01"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.edit(HOST, lambda config: config["guests"].pop("libvirt_uri"))
        lab.command("strike", "kill", HOST)
        lab.command("strike", "kill-libvirtd", HOST)
        shutil.rmtree(lab.layout.host(HOST).libvirt_run / "libvirt")  # as before its first start

        def start_libvirtd():
            lab.command("undo", "kill-libvirtd")
            fleet.wait_for_libvirtd(HOST)

        if not WITH_TRIGGER:
            start_libvirtd()
        fleet.restart([HOST])
        if WITH_TRIGGER:
            assert not (lab.layout.host(HOST).libvirt_run / "libvirt").exists()
            start_libvirtd()
        fleet.start(HOST, "db")
        status, _ = fleet.run("drain", "r01", *PAUSE)  # rightly, it waits for a minute
        if status != 0:
            return False, "the rack is not called safe"
        fleet.run(
            "roll", "r01", "--reboots=false", "--run", f"virsh -c '{fleet.uris[HOST]}' list", *PAUSE
        )
        return True, f"r01 was called safe to switch off, and libvirt has {fleet.active('r01')}"


judge(case)
