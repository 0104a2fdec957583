"""For 2 s, just after a handover, fdatasync fails on one host. Then its disk is sound again.

Arguments: `mirror` (the default) or `destination`; and `control`, which injects no error.
"""

import subprocess
import sys
import time
from pathlib import Path

from common import attempt, lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for
from storage_lab import main, pid_with, start_drain, tail, within

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 4))) as lab:
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "paused", None)
        breakpoints.set(GUEST, "resumed", None)
        draining = start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
        breakpoints.release(GUEST, "paused", None)
        destination = wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
        hosts = lab.hosts()
        has_log = lambda name: any(Path(hosts[name]["data_dir"], "vault").glob("*.log"))
        others = [name for name in hosts if name.startswith("r02") and name != destination]
        mirror = wait_for(lambda: next(filter(has_log, others), None))
        victim = destination if "destination" in sys.argv else mirror

        pid = pid_with(lab, "gangwayd", str(lab.layout.host(victim).config))
        inject = [] if "control" in sys.argv else ["-e", "inject=fdatasync:error=ENOSPC"]
        trace = lab.folder / "trace"
        tracer = subprocess.Popen(
            ["strace", "-f", "-y", "-o", trace, "-e", "trace=fdatasync", *inject, "-p", str(pid)],
            stderr=subprocess.PIPE,
            text=True,
        )
        try:
            assert "attached" in tracer.stderr.readline()
            time.sleep(0.3)
            breakpoints.release(GUEST, "resumed", None)
            wait_for(lambda: ".log>" in trace.read_text())
            time.sleep(2)
        finally:
            tracer.terminate()
            tracer.wait()
        print(f"destination {destination}, mirror {mirror}; on {victim}:")
        tail(trace, 3, ".log>")
        print("from now on nothing is wrong with any disk")

        if within(120, lambda: not lab.vms()[GUEST].get("uncommitted_source")):
            return False, f"the move ended; the image is on {lab.vms()[GUEST]['image_hosts']}"
        tail(hosts[victim]["log"], 2)
        print(attempt(lab, "vm", "list")[1])
        print("the drain ends with status", draining.wait(90))
        lab.command("strike", "kill", victim)
        lab.command("undo")
        healed = within(120, lambda: not lab.vms()[GUEST].get("uncommitted_source"))
        print(
            f"after a restart of the daemon on {victim} the move",
            "commits" if healed else "still waits",
        )
        return True, "the fault is over and two more hosts have room, but the move never commits"


main(case)
