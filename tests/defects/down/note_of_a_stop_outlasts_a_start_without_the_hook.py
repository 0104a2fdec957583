"""The store is down. A domain is stopped, a tool removes libvirt's hook, and the domain is started again.
The note of its stop must go, or the domain stays down after a loss of power. With `control`, the hook stays."""

# Breaks: H4

import sys

from small import A, CONTROL, run, soon


def case(lab, fleet):
    files = lab.layout.host(A).libvirt
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    for host in CONTROL:
        lab.command("strike", "power-loss", host)
    lab.command("strike", "pause", A)  # or it might put the hook back too soon
    domain.destroy()
    note = files / f"etc/gangway/{domain.UUIDString()}.stopped"
    assert note.exists()
    if "control" not in sys.argv:
        (files / "etc/hooks/qemu.d/gangway").unlink()
    domain.create()
    lab.command("undo", "pause")
    has_gone = soon(lambda: not note.exists(), 60)
    return not has_gone, f"the note of the stop has gone: {bool(has_gone)}"


run(case)
