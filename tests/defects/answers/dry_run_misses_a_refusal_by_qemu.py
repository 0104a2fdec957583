"""The first dry run passes a domain that no destination's QEMU can start, since that lacks a device.
With `control`, they all can."""

import sys

from small import A, B, B2, drain, run, var_lib

PROGRAM = "/var/lib/qemu"
FAULT = "" if "control" in sys.argv else "-device no-such-device"
WRAPPER = f"""#!/bin/sh
case "$*" in *-incoming*) set -- "$@" {FAULT};; esac
exec /usr/bin/qemu-system-x86_64 "$@"
"""


def case(lab, fleet):
    for host in fleet.uris:
        (wrapper := var_lib(lab, host) / "qemu").write_text(WRAPPER)
        wrapper.chmod(0o755)
    fleet.configure([B, B2], "guests", allow=[PROGRAM])
    fleet.start(A, "web", devices=f"<emulator>{PROGRAM}</emulator>")
    fleet.wait_until_listed({"web": A})
    foretold, _ = drain(lab, "r01", "--dry-run")
    status, said = drain(lab, "r01")
    assert status == (3 if FAULT else 0), said
    return foretold != status, f"the dry run exited with {foretold}, and the drain said: {said}"


run(case)
