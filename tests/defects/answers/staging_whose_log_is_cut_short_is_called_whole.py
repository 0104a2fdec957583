"""A host goes down, and comes back with only the first quarter of its log of staged pages. "Pages do not
count if their host has lost any." A guest's list of pages is written last, and a log without it must not
pass for one of 0.2.0, which has no lists.
Control: the whole log is lost."""

# Slow: it waits for the staging to notice the loss.

import os

from common import ask, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, all_live, judge, within


def case():
    guest = vms(count=1, memory="16MiB", dirty="0kB/s")
    with lab_up(scenario(guest, hosts=(2, 2))) as lab:
        lab.stage("r01")
        staged = lambda: ask(lab, "drains", "list")[-1]["staged"]
        assert staged()["staged_guests"] == 1
        logs = {
            log: host
            for host in ("r02-h01", "r02-h02")
            for log in (lab.layout.host(host).data_dir / "vault").glob("*.log")
        }
        log = max(logs, key=lambda each: each.stat().st_size)
        lab.command("strike", "kill", logs[log])
        os.truncate(log, log.stat().st_size // 16384 * 4096) if WITH_TRIGGER else log.unlink()
        lab.command("undo", "kill")
        all_live(lab)
        is_noticed = within(30, lambda: "lost staged pages" in str(staged()["shortfalls"]))
        print(staged())
        return not is_noticed, f"{staged()['staged_guests']} of 1 guests count as staged"


judge(case)
