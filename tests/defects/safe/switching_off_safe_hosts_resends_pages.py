"""Hosts that hold an open drain's pages are called safe to switch off. Those pages then cross
again.

A drain into r02 is paused half way. The two hosts of r02 that have its pages are drained,
called safe, and switched off. The first drain is then resumed. Nothing fails. Their links are
slow, which stands for a log of real size.
"""

import json
import sys
import time
import traceback
from pathlib import Path

from common import ask, attempt, lab_up
from gangway_lab import arrivals
from harness import scenario, vms, wait_for
from small import held_at


def main():
    family = vms(count=1, memory="16MiB", zero=0, pools={}, dirty="0MB/s")
    with lab_up(scenario(family, hosts=(1, 4), cap="16Mbps")) as lab:
        hosts = [name for name in lab.hosts() if name.startswith("r02")]
        arrived = lambda host: sum(
            b.pages for b in arrivals.read(lab.layout.root / "hosts" / host / "arrivals", host)
        )
        with held_at(lab, "web-0001", "paused"):  # so the drain cannot end first
            drain = lab.start_drain("r01")
            name = wait_for(lambda: ask(lab, "drains", "list"))[-1]["id"]
            wait_for(lambda: sum(map(arrived, hosts)) > 1500)
            lab.gangway("drains", "pause", name)
            wait_for(lambda: not lab.vms()["web-0001"]["destination"])
        time.sleep(5)
        holders = [h for h in hosts if any(Path(lab.hosts()[h]["data_dir"], "vault").iterdir())]
        print(f"{sum(map(arrived, hosts))} pages have crossed, and are on {holders}")
        assert len(holders) == 2
        for (
            host
        ) in holders:  # so the log is not on a new mirror at once, as a large one would not be
            lab.command("strike", "slow-link", host, "--rate", "3Mbps")
        status, said = attempt(lab, "drain", *holders, timeout=120)
        print(said.strip().splitlines()[-1])
        if status == 0:
            for host in holders:
                lab.command("strike", "power-loss", host)
        lab.gangway("drains", "resume", name)
        assert drain.wait(120) == 0
        report = json.loads((lab.layout.drain_reports / "0.json").read_text())["drain"]
        twice = sum(map(arrived, hosts)) - 4096
        print(f"reported: {report['resent_by_cause']}")
    print(
        f"DEFECT: {twice} pages crossed twice, and nothing failed"
        if twice > 0
        else "OK: no page crossed twice"
    )
    return int(twice > 0)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
