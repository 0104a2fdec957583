"""A byte of the guest's memory changes at the destination between the handover and the resume, as a flipped
bit or another process may do. The guest runs with it, and the drain reports nothing.
"""

# Open: no check can follow the last one.
# Breaks: A1

import re
from pathlib import Path

from small import A, B, arriving_qemu, end_of, held_at, hosts_running, run, start_drain
from small import with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "committed") as arrive:
        drain = start_drain(lab, "r01", "--verify", "full")
        arrive()
        qemu, _ = arriving_qemu(lab, "web")
        maps = re.findall(r"^(\w+)-(\w+) rw-p", Path(f"/proc/{qemu}/maps").read_text(), re.M)
        (end,) = [int(end, 16) for begin, end in maps if int(end, 16) - int(begin, 16) == 32 << 20]
        with open(f"/proc/{qemu}/mem", "r+b", buffering=0) as memory:
            memory.seek(end - (8 << 20))
            memory.write(b"\1")
    status, said = end_of(lab, drain)
    return status == 0 and hosts_running(fleet, "web") == [B], f"exit {status}: {said}"


run(case, hosts=(1, 1))
