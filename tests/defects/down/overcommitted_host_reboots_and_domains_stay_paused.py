"""A host's domains have more memory than its `memory` setting, as with ballooning or KSM. Gangway
takes them all up. After a reboot it starts each paused, finds no room for the last ones, and
leaves those paused and "booting" for ever. Its guard has kept their autostart from working.
"""

# Open: expected to fail until this defect is fixed.

from domains import xml
from small import A, CONTROL, logged, reconfigure, run, soon

NAMES = ["web-1", "web-2", "web-3"]


def case(lab, fleet):
    reconfigure(
        lab, CONTROL, lambda config: config["control"].pop("power_probe")
    )  # so that this is a plain reboot
    for name in NAMES:  # the host has 1 GiB; these use a few MiB each
        domain = fleet.connection(A).defineXML(xml(name).replace(">32<", ">400<"))
        domain.setAutostart(True), domain.create()
    fleet.wait_until_listed(dict.fromkeys(NAMES, A))
    fleet.cut_power(A)
    lab.command("undo", "power-loss")
    states = lambda: {
        name: [(host, copy.state) for host, copy in fleet.copies(name).items()] for name in NAMES
    }
    stuck = lambda: [
        name for name, copies in states().items() if "running" not in dict(copies).values()
    ]
    soon(lambda: not stuck(), 60)
    print("libvirt, a minute after the reboot:", states())
    print(
        "vm list:",
        {name: vm["state"] for name, vm in lab.vms().items()},
        "; the other hosts are empty",
    )
    logged(fleet, A, "already hold")
    return stuck(), f"domains that do not run: {stuck()}"


run(case)
