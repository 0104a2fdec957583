"""Import this first. It makes the checkout's own test modules importable, from the current folder."""

import contextlib
import os
import sys
import threading
import time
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


def streamed(domain):
    """How much of its stream the source's QEMU has written, if it has a job."""
    import libvirt

    with contextlib.suppress(libvirt.libvirtError):
        return domain.jobStats().get("memory_processed")


def standing_still(domain):
    """The same, once that no longer grows. It grows again when the move goes for its pause."""
    before = streamed(domain)
    time.sleep(0.3)
    return streamed(domain) == before and before


def drain_and_act_just_before_the_pause(lab, fleet, name, act):
    """Returns the drain. It needs with_breakpoints(), and patient() first."""
    from harness import wait_for
    from small import A, in_last_rounds

    def act_as_the_stream_goes_on():
        while streamed(domain) == sent:
            pass
        act()

    domain = fleet.domain(A, name)
    with in_last_rounds(lab, fleet, name, "r01") as drain:
        sent = wait_for(lambda: standing_still(domain))
        acting = threading.Thread(target=act_as_the_stream_goes_on, daemon=True)
        acting.start()
    acting.join(120)
    return drain
