"""The file system with a destination's /etc/libvirt has one block left as a domain arrives, and later gets
space again. The domain must run in exactly one place, known to that host's libvirt, and no drain may
call its source safe before that. With `control`, the file system is not full."""

# Breaks: H3 H1 F2 A5 B4

import sys

from harness import wait_for
from small import A, B, B2, end_of, logged, run, soon, start_drain, with_breakpoints
from small_etc import fill, small_etc
from virt import qemu_processes


def case(lab, fleet):
    with small_etc(lab, fleet, (B, B2)) as fillers:
        with_breakpoints(lab, "web")
        fleet.start(A, "web")
        fleet.wait_until_listed({"web": A})
        for file in fillers if "control" not in sys.argv else ():
            fill(file, but=4096)  # Gangway's guard takes the last block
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
