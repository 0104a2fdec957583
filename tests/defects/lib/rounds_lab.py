"""Import this first. It makes the checkout's own test modules importable, from the current folder."""

import contextlib
import os
import sys
from pathlib import Path

ROOT = Path.cwd()
os.environ.setdefault("GANGWAY_BIN", str(ROOT / "build/bin"))
sys.path[1:1] = [str(ROOT / folder) for folder in ("tests/defects/lib", "tests/e2e", "lab")]
CONTROL = "control" in sys.argv


def use_libvirt_11():
    os.environ["GANGWAY_LAB_OVERLAY"] = str(ROOT / "build/backports/usr")


if "libvirt11" in sys.argv:
    use_libvirt_11()


@contextlib.contextmanager
def in_first_round(lab, fleet, *arguments):
    """Starts a drain, and holds its move once the destination's QEMU has started. The source has no
    job of libvirt's then. A real move's first round is the same, and lasts for seconds or minutes.
    """
    from harness import wait_for
    from small import start_drain

    gate, reached = lab.folder / "gate", lab.folder / "reached"
    gate.touch()
    reached.unlink(missing_ok=True)
    for host in fleet.uris:
        hook = lab.layout.host(host).libvirt / "etc/hooks/qemu.d/wait"
        hook.write_text(
            f'#!/bin/sh\n[ "$2" = started ] || exit 0\ntouch {reached}\n'
            f"while [ -e {gate} ]; do sleep 0.1; done\n"
        )
        hook.chmod(0o755)
    drain = start_drain(lab, *arguments)
    try:
        wait_for(reached.exists)
        yield drain
    finally:
        gate.unlink()
