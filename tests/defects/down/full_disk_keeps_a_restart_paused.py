"""A host loses power. The host that is told to boot its domain has 40 KiB left in /etc/libvirt, which is less than
Gangway wants to spare. The domain must run again, there or on the other host, which has room. With `control` no disk is filled.
"""

# Breaks: C4 H4

import contextlib
import os
import shutil
import subprocess
import sys

from disk_jobs import publish_label
from harness import wait_for
from small import A, B, B2, ask, logged, run, soon


@contextlib.contextmanager
def small_etc(lab, fleet):
    """Gives both destinations a small file system for /etc/libvirt. Yields a file in each."""
    folders = [lab.layout.host(host).libvirt / "etc" for host in (B, B2)]
    try:
        for host, etc in zip((B, B2), folders):
            for fault in ("kill", "kill-libvirtd"):
                lab.command("strike", fault, host)
            shutil.copytree(etc, copy := etc.with_name("etc-copy"), symlinks=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "etc", etc], check=True)
            shutil.copytree(copy, etc, symlinks=True, dirs_exist_ok=True)
        lab.command("undo")
        for host in (B, B2):
            fleet.wait_for_libvirtd(host)
        wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
        yield [etc / "filler" for etc in folders]
    finally:
        for etc in folders:
            subprocess.run(["umount", "-l", etc])


def case(lab, fleet):
    with small_etc(lab, fleet) as (filler, _):
        fleet.start(A, "web")
        fleet.wait_until_listed({"web": A})
        publish_label(lab, "web", "web")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            with contextlib.suppress(OSError):
                filler.write_bytes(bytes(4 << 20))
            os.truncate(filler, filler.stat().st_size - (40 << 10))
        fleet.cut_power(A)
        del fleet.uris[A]
        running = lambda: [h for h, copy in fleet.copies("web").items() if copy.state == "running"]
        hosts = soon(running, 90)
        logged(fleet, B, "No space")
        for event in ask(lab, "events")[-2:]:
            print("  event:", event["kind"], event["subject"], event["text"][:300])
        listed = {key: lab.vms()["web"][key] for key in ("host", "state", "note")}
        return not hosts, f"libvirt has {fleet.copies('web')}; {listed}"


run(case)
