"""A destination's daemon dies just after Finish, and the arrived copy's memory changes. Nobody has resumed or
suspended the domain, and still it stays paused when the daemon is back.
"""

# Open: nothing tells this copy from one that somebody has resumed and suspended.
# Breaks: C2

import re
from pathlib import Path

from harness import wait_for
from small import hosts_running, run
from test_latch import keep_writers_out, kill_daemon_after_finish, with_disk


def case(lab, fleet):
    with open(with_disk(lab, fleet, "db")) as holder:
        drain, qemu, _ = kill_daemon_after_finish(
            lab, fleet, "db", lambda _: keep_writers_out(holder)
        )
        maps = re.findall(r"^(\w+)-(\w+) rw-p", Path(f"/proc/{qemu}/maps").read_text(), re.M)
        (end,) = [int(end, 16) for begin, end in maps if int(end, 16) - int(begin, 16) == 32 << 20]
        with open(f"/proc/{qemu}/mem", "r+b", buffering=0) as memory:
            memory.seek(end - (8 << 20))
            memory.write(b"\1")
        lab.command("undo", "kill")
        wait_for(lambda: drain.poll() is not None)
    return not hosts_running(fleet, "db"), f"db is {fleet.copies('db')}"


run(case)
