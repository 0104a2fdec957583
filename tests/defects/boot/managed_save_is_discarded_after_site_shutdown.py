"""A site is shut down in good order, control hosts first. libvirt-guests saves one domain (`virsh
managedsave`), and an administrator shuts another down. gangwayd runs throughout. When the power
returns, Gangway cold-boots both, and deletes the saved memory.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import attempt
from harness import wait_for
from small import A, CONTROL, run, soon, var_lib


def case(lab, fleet):
    fleet.start(A, "saved")
    fleet.start(A, "stopped")
    fleet.wait_until_listed({"saved": A, "stopped": A})
    for host in CONTROL:
        lab.command("strike", "power-loss", host)
    fleet.domain(A, "saved").managedSave()
    fleet.domain(A, "stopped").destroy()
    file = var_lib(lab, A) / "libvirt/qemu/save/saved.save"
    print("saved memory:", file.stat().st_size, "bytes")
    time.sleep(8)  # ample time for the host's daemon to see both stops
    fleet.cut_power(A)
    lab.command("undo", "power-loss")

    def starts(name):
        logs = [
            lab.layout.host(host).libvirt / f"log/libvirt/qemu/{name}.log" for host in fleet.uris
        ]
        texts = [
            part
            for log in logs
            if log.exists()
            for part in log.read_text().split("starting up libvirt version")[1:]
        ]
        return ["restore" if "-incoming" in text else "boot" for text in texts]

    wait_for(lambda: attempt(lab, "vm", "list")[0] == 0)
    soon(lambda: len(starts("saved")) > 1 and len(starts("stopped")) > 1 and not file.exists(), 40)
    time.sleep(2)
    print(
        "saved:  ",
        fleet.copies("saved"),
        starts("saved"),
        "; its saved memory exists:",
        file.exists(),
    )
    print("stopped:", fleet.copies("stopped"), starts("stopped"))
    wrong = []
    if starts("saved").count("boot") > 1 or not (file.exists() or "restore" in starts("saved")):
        wrong.append(
            "the saved domain was cold-booted"
            + " and its saved memory was deleted" * (not file.exists())
        )
    if len(starts("stopped")) > 1:
        wrong.append("the domain that was shut down was started again")
    return wrong, "; ".join(wrong) or "the saved memory was kept, and the stopped domain stayed off"


run(case)
