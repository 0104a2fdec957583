"""Four domains go to two full hosts that have slow disks and a `daemon_memory` of 96 MiB. Nothing
fails, so no page may cross twice. With `control`, the daemons have their default."""

# Open: the pages in flight are not bounded by `daemon_memory`, and a daemon that is over it
# disconnects its peers.
# Breaks: A8 E15
# Slow: it boots four Linux guests.

import sys

from gangway_lab import arrivals
from small import B, B2, reconfigure, run, soon
from virt import linux

GUESTS = linux("scripted", "web", "224MiB", uses="96MiB") | {
    "count": 4,
    "compress": 1.2,
    "dirty": "3MB/s",
}
SETTINGS = {"memory": "456MiB"} | ({} if "control" in sys.argv else {"daemon_memory": "96MiB"})


def crossed_again(lab):
    logs = (arrivals.read(lab.layout.host(host).arrivals, host) for host in (B, B2))
    pages = memoryview(b"".join(batch.names for log in logs for batch in log)).cast("Q")
    assert len(pages) > 0
    return len(pages) - len(set(pages))


def case(lab, fleet):
    reconfigure(lab, [B, B2], lambda config: config.update(SETTINGS))
    for host in (B, B2):
        lab.command("strike", "slow-disk", host, "--rate", "3MB/s")
    drain = lab.start_drain("r01", "--cap", "8Gbps")
    soon(lambda: drain.poll() is not None, 40)
    lab.command("undo")
    soon(lambda: drain.poll() is not None, 20)
    again = crossed_again(lab)
    assert again or drain.wait(200) == 0
    return again, f"{again} pages crossed again"


run(case, hosts=(2, 2), guests=[GUESTS])
