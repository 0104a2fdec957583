"""An owner's command waits for the move's job, and the source's gangwayd dies in the pause. The job ends before
anybody resumes the guest, so the command finds it paused. `virsh managedsave` saves it as suspended, and it
starts paused.

In the control the daemon lives, and cancels the pause at its limit.
"""

# Open: the job ends with its daemon, before the guest is resumed.
# Slow: CI has no time for more labs that are expected to fail.

# Breaks: H2

import signal

import os
import subprocess
import time
from field_lab import CONTROL, run
from harness import wait_for
from unusual_domains import A, B, gangway_move, up
from virt import move_files
from last_rounds import POWER_OFF, Guest, as_the_pause_begins
from concurrent.futures import ThreadPoolExecutor


def case(lab):
    fleet = up(lab)
    guest = Guest(fleet, "web", (POWER_OFF[0], 1))
    guest.obey()
    pids = {host: lab.hosts()[host]["pid"] for host in (A, B)}
    pool, moves = ThreadPoolExecutor(), []
    limit = "2s" if CONTROL else "20s"
    start = lambda: moves.append(
        pool.submit(gangway_move, lab, "web", B, "--max-pause", limit, timeout=30)
    )
    with as_the_pause_begins(lab, "web", start):
        os.kill(pids[B], signal.SIGSTOP)  # only to make the pause last
        command = pool.submit(
            subprocess.call, ["virsh", "-qc", fleet.uris[A], "managedsave", "web"]
        )
        time.sleep(0.3)
    time.sleep(0.3)
    assert not command.done()
    if not CONTROL:
        os.kill(pids[A], signal.SIGKILL)
    status = command.result()
    os.kill(pids[B], signal.SIGCONT)
    assert status == 0
    if not CONTROL:
        lab.command("strike", "kill", A)
        lab.command("undo")
    moves[0].result()
    wait_for(lambda: not move_files(lab))
    guest.domain.create()
    time.sleep(0 if CONTROL else 15)
    states = {host: copy.state for host, copy in fleet.copies("web").items()}
    return list(states.values()) == ["running"], f"nobody has suspended it, and it is {states}"


run(case)
