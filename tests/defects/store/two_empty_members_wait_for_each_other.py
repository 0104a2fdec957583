"""Five control hosts lose power, and two come back with empty disks, which guarantees.md covers.
The other three have equal logs. The two empty members are started together, and each waits for
the other. With `control` only one disk is empty.
"""

import shutil
import signal
import time

from gangway_lab import processes
from ops import Site, WITH_TRIGGER, judge, within

FIVE = [f"control-{n}" for n in range(1, 6)]


def case():
    with Site() as site:
        for name in FIVE:
            site.start(name, FIVE)
        assert within(120, lambda: site.is_whole(FIVE))
        time.sleep(3)
        for name in FIVE:
            site.running[name][1].kill()  # nothing writes any more, so the logs are equal
        time.sleep(2)
        etcds = [pid for name in FIVE for pid in processes.descendants(site.running[name][0].pid)]
        processes.send(etcds, signal.SIGSTOP)
        for name in FIVE:
            site.stop(name)
        time.sleep(0.5)
        for name in FIVE[3:] if WITH_TRIGGER else FIVE[4:]:
            shutil.rmtree(site.folder / name)
        for name in FIVE:
            site.start(name, FIVE, reboot=True)
        whole = within(120, lambda: site.is_whole(FIVE))
        print("healthy:", site.members())
        return (
            not whole,
            "all five vote" if whole else "after 120 s the empty members have not joined",
        )


judge(case)
