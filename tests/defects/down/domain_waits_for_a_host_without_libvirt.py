"""A host with a domain loses power, and comes back with `libvirt_uri` commented out. With `typo`
the URI is mistyped. The coordinator gives the domain back to that host, and says that it was
rebooted. With `control` the key is untouched.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from ops import (
    A,
    CONTROL,
    WITH_TRIGGER,
    all_live,
    edit_config,
    fleet_up,
    judge,
    last_line,
    reconfigure,
    within,
)


def case():
    with fleet_up() as (lab, fleet):
        for name in CONTROL:  # without a probe, the proof is the host's new boot id
            edit_config(lab, name, lambda config: config["control"].pop("power_probe"))
        reconfigure(lab, CONTROL, lambda config: None)
        fleet.start(A, "db", autostart=True)
        fleet.wait_until_listed({"db": A})
        if "typo" in sys.argv:
            edit_config(lab, A, lambda config: config["guests"].update(libvirt_uri="qemu:///sytem"))
        elif WITH_TRIGGER:
            edit_config(lab, A, lambda config: config["guests"].pop("libvirt_uri"))
        fleet.cut_power(A)
        lab.command("undo")
        time.sleep(3)
        all_live(lab)
        runs = within(
            45,
            lambda: [host for host, copy in fleet.copies("db").items() if copy.state == "running"],
        )
        print("libvirt:", fleet.copies("db"))
        print(
            lab.gangway("vm", "list").stdout,
            *[line for line in lab.gangway("events").stdout.splitlines() if " db " in line]
        )
        print("doctor:", last_line(lab, "doctor"))
        print("vm reboot:", last_line(lab, "vm", "reboot", "db", timeout=15))
        return (
            not runs,
            "the domain runs"
            if runs
            else "the domain is down after 45 s, although two hosts could run it",
        )


judge(case)
