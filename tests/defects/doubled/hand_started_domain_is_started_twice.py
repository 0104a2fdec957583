"""A host reboots, and its gangwayd does not come up. The administrator cordons it, and does as
libvirt.md says: makes sure that the domains run nowhere else, removes the guard's files, and
starts them. When gangwayd is mended, the coordinator starts second copies on other hosts. With
the argument `control` the host is not cordoned.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import sys
import time

from harness import wait_for
from small import A, CONTROL, logged, reconfigure, run, soon
from virt import Copy

NAMES = [f"web-{n}" for n in range(1, 9)]


def case(lab, fleet):
    reconfigure(lab, CONTROL, lambda config: config["control"].pop("power_probe"))  # it is optional
    uuids = {name: fleet.start(A, name, autostart=True).UUIDString() for name in NAMES}
    fleet.wait_until_listed(dict.fromkeys(NAMES, A))

    config = lab.layout.host(A).config
    good = config.read_text()
    fleet.cut_power(A)
    config.write_text("not a configuration")
    with contextlib.suppress(AssertionError):
        lab.command("undo", "power-loss")
    wait_for(lambda: fleet.copies(NAMES[0]).get(A, Copy("", 0, 0)).state == "shut off")
    lab.command("strike", "kill", A)
    if "control" not in sys.argv:
        lab.gangway("cordon", A)
    time.sleep(5)
    for name in NAMES:
        assert fleet.copies(name) == {A: Copy("shut off", True, True)}, "it must run nowhere"
        with contextlib.suppress(FileNotFoundError):
            (lab.layout.host(A).libvirt / "etc/gangway" / uuids[name]).unlink()
        fleet.domain(A, name).create()
    print("started by hand on", A, ":", len(NAMES))

    config.write_text(good)
    lab.command("undo", "kill")
    running = lambda name: sorted(
        host for host, copy in fleet.copies(name).items() if copy.state == "running"
    )
    soon(lambda: any(len(running(name)) > 1 for name in NAMES), 20)
    time.sleep(15)
    doubled = {name: running(name) for name in NAMES if len(running(name)) > 1}
    print("running twice, 15 s later:", doubled)
    print("vm list:", fleet.running())
    logged(fleet, A, "still has it on")
    return doubled, f"{len(doubled)} of {len(NAMES)} domains run on two hosts"


run(case, hosts=(2, 2))
