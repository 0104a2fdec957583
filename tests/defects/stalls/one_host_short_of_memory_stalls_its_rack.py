"""A daemon that stays above its `daemon_memory` takes its rack's lead again and again. No drain
can enter the rack.

The hashes of its own guest, which is far larger than its `memory`, put it above the limit.
Three healthy hosts have room for the drain.
With the argument `control`, that daemon is simply dead.
"""

import re
import sys
import time
import traceback
from pathlib import Path

from common import attempt, lab_up, make_hashes_dense
from harness import scenario, vms, wait_for


def main():
    big = vms("big", count=1, rack="r02", memory="8GiB", zero=1.0, pools={}, dirty="0MB/s")
    with lab_up(scenario(vms(count=3), big, hosts=(1, 4), host_memory="9GiB")) as lab:
        victim = lab.vms()["big-0001"]["host"]
        config = lab.layout.host(victim).config
        least = 'memory = "64MiB"\ndaemon_memory = "82MiB"'
        config.write_text(re.sub("(?m)^memory = .*", least, config.read_text()))
        lab.command("strike", "kill", victim)
        make_hashes_dense(lab, "big-0001")
        if "control" not in sys.argv:
            lab.command("undo")
            log = Path(lab.hosts()[victim]["log"])
            wait_for(lambda: "over its daemon_memory" in log.read_text(), 120)
        time.sleep(5)
        began = time.monotonic()
        status, said = attempt(lab, "drain", "r01", "--max-pause", "5s", timeout=120)
        took = time.monotonic() - began
        logs = {
            name: Path(host["log"]).read_text()
            for name, host in lab.hosts().items()
            if name.startswith("r02")
        }
    print(*said.strip().splitlines()[-2:], sep="\n")
    terms = {name: len(re.findall("leading the rack, and", log)) for name, log in logs.items()}
    print(f"{victim} is over its limit; times that each host took the lead: {terms}")
    assert "control" in sys.argv or "over its daemon_memory" in logs[victim]
    if status != 0 or sum(terms.values()) > 30:
        print(
            f"DEFECT: after {took:.0f} s the drain's status is {status}, and the rack has had {sum(terms.values())} leaders"
        )
        return 1
    print(f"OK: drained in {took:.0f} s")
    return 0


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
