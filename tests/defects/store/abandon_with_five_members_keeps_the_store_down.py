"""Four of five control hosts lose their disks, and store.md is followed: a majority of the
supervisors is started, on empty disks where necessary, with `--abandon`. With `control` only
two disks are lost, so no member starts empty.
"""

import collections
import re
import shutil
import time

from ops import Site, WITH_TRIGGER, judge, within

FIVE = [f"control-{n}" for n in range(1, 6)]


def case():
    with Site() as site:
        for name in FIVE:
            site.start(name, FIVE)
        assert within(120, lambda: site.is_whole(FIVE))
        time.sleep(3)
        for name in FIVE:
            site.stop(name)
        time.sleep(0.5)
        lost = FIVE[1:] if WITH_TRIGGER else FIVE[3:]
        for name in lost:
            shutil.rmtree(site.folder / name)
        for name in FIVE[:3]:
            site.start(name, FIVE, True, *[word for each in lost for word in ("--abandon", each)])
        began = time.monotonic()
        serves = within(120, site.serves)
        seconds = time.monotonic() - began
        log = lambda name: (site.folder / f"{name}-store.log").read_text()
        rounds = log("control-1").count("control-1 has a log up to") - 1
        deaths = re.findall(r'"discovery failed","error":"(.*?)","stacktrace', log("control-3"))
        print(
            "control-3's etcd died of:",
            dict(collections.Counter(re.sub(r"\{.*\}", "", each)[:80] for each in deaths)),
        )
        return (
            not serves,
            f"the store {'serves' if serves else 'is still down'} after {seconds:.0f} s and {rounds} rounds of halting and starting",
        )


judge(case)
