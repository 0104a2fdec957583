"""A host loses power while another prepares for a `virsh migrate` from it. libvirt keeps the empty,
paused QEMU there, which must not keep the domain from being restarted."""

# Breaks: C4 H4

import subprocess

from harness import wait_for
from small import A, B, run, soon
from test_restart_gate import note_on


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    reached, go = lab.folder / "reached", lab.folder / "go"
    hook = lab.layout.host(B).libvirt / "etc/hooks/qemu.d/wait"
    hook.write_text(
        f'#!/bin/sh\n[ "$2" = start ] || exit 0\ntouch {reached}\n'
        f"until [ -e {go} ]; do sleep 0.1; done\n"
    )
    hook.chmod(0o755)
    words = ["migrate", "--live", "--p2p", "--tunnelled", "web", fleet.uris[B]]
    with subprocess.Popen(["virsh", "-c", fleet.uris[A], *words]):
        wait_for(reached.exists)
        fleet.cut_power(A)
    go.touch()
    if soon(lambda: fleet.running().get("web", A) != A, 30):
        return False, "it was restarted"
    note = note_on(lab, "web")
    fleet.connection(B).lookupByName("web").destroy()
    wait_for(lambda: fleet.running().get("web", A) != A)
    return True, f"it was restarted only after `virsh destroy`; until then: {note}"


run(case)
