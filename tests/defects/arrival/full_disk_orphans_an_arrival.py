"""The file system with a destination's /etc/libvirt has one block left as a domain arrives, and later gets
space again. The domain must run in exactly one place, known to that host's libvirt, and no drain may
call its source safe before that. With `control`, the file system is not full."""

# Breaks: H3 H1 F2 A5 B4

import contextlib
import os
import shutil
import subprocess
import sys

from harness import wait_for
from small import A, B, B2, ask, end_of, logged, run, soon, start_drain, with_breakpoints
from virt import qemu_processes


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


def fill(files):
    for file in files if "control" not in sys.argv else ():
        with contextlib.suppress(OSError):
            file.write_bytes(bytes(4 << 20))
        os.truncate(file, file.stat().st_size - 4096)  # Gangway's guard takes the last block


def case(lab, fleet):
    with small_etc(lab, fleet) as fillers:
        with_breakpoints(lab, "web")
        fleet.start(A, "web")
        fleet.wait_until_listed({"web": A})
        fill(fillers)
        drain = start_drain(lab, "r01")
        has_failed = lambda: any("No space left" in fleet.log(host) for host in (A, B, B2))
        wait_for(lambda: has_failed() or drain.poll() is not None)
        print("while full:", fleet.copies("web"), qemu_processes(lab, "web"))
        was_early = has_failed() and drain.poll() == 0
        for file in fillers:
            file.unlink(missing_ok=True)
        print("the drain:", end_of(lab, drain))

        def is_right():
            active = [h for h, copy in fleet.copies("web").items() if copy.state == "running"]
            return len(active) == 1 and active == list(qemu_processes(lab, "web").values())

        right, copies, qemus = soon(is_right, 20), fleet.copies("web"), qemu_processes(lab, "web")
        listed = {name: (vm["host"], vm["state"]) for name, vm in lab.vms().items()}
        for host in (B, B2):
            logged(fleet, host, "No space", "it has stopped")
        print("its runs:", [(line["event"], line["host"]) for line in lab.log("web")])
        verdict = f"libvirt has {copies}; QEMUs {qemus}; vm list {listed}"
        for host in copies if not right else ():
            try:
                fleet.domain(host, "web").create()
                verdict += f"; after `virsh start` its QEMUs are {qemu_processes(lab, 'web')}"
            except Exception as error:
                verdict += f"; `virsh start` failed: {error}"
        return not right or was_early or drain.returncode != 0, verdict


run(case)
