"""guarantees.md: "Clocks may show different times". The coordinator's clock is 3 minutes ahead. It
takes a handover that another control host stamped a moment ago for 2 minutes old, and commits
the move without the source's check of its paused copy. With `control` its clock is right.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import subprocess
import sys
import time

from common import ask, lab_up
from harness import BIN, scenario, vms
from steps import coordinator, judge, last_line

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += AHEAD;
  return result;
}"""


def case():
    with lab_up(
        scenario(
            vms(count=8, memory="64MiB", zero=0.9, pools={}),
            hosts=(2, 4),
            host_memory="256MiB",
            cap="400Mbps",
        )
    ) as lab:
        shim, ahead = lab.folder / "clock.so", 0 if "control" in sys.argv else 180
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DAHEAD={ahead}", "-o", shim, "-x", "c", "-"],
            input=SHIM,
            text=True,
            check=True,
        )
        host = lab.hosts()[
            coordinator(lab)
        ]  # its daemon is restarted with that clock, and takes over again at once
        os.kill(host["pid"], signal.SIGKILL)
        time.sleep(0.1)
        command = [
            "ip",
            "netns",
            "exec",
            host["netns"],
            "env",
            f"LD_PRELOAD={shim}",
            BIN / "gangwayd",
            "--config",
            host["config"],
        ]
        daemon = subprocess.Popen(command, stderr=open(host["log"], "a"), stdout=subprocess.DEVNULL)
        try:
            time.sleep(8)
            assert coordinator(lab) == host["name"], "another control host was elected"
            print("drain:", last_line(lab, "drain", "r01", "--max-pause", "60s"))
            moves = [
                move
                for move in ask(lab, "drains", "report")["moves"]
                if move["outcome"] == "COMMITTED"
            ]
            assert len(moves) == 8
            for move in moves:
                print(
                    " ",
                    move["guest"],
                    move["destination"],
                    move["source_check"],
                    "read all:",
                    move["stats"]["pause"]["source"]["read_all"],
                )
            skipped = sum(move["source_check"] == "SKIPPED" for move in moves)
            return (
                skipped > 0,
                f"no source failed, and {skipped} of 8 moves were committed without the source's check",
            )
        finally:
            daemon.kill()


judge(case)
