"""The rack r02 is renamed to r09: its hosts get new certificates, and their daemons restart. The
store keeps r02's last leader for ever. When that host leads r09, the coordinator sends it both
racks' orders in turn: r09's, and r02's "no drain, default_cap". With `control` another host
leads r09.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys
import time

from common import ask, attempt, attempt_audit, lab_up
from harness import execute, scenario, vms
from steps import all_live, edit_config, judge, peaks


def case():
    document = scenario(
        vms(count=12, memory="4MiB", dirty="0kB/s"),
        hosts=(2, 4),
        host_memory="32MiB",
        cap="400Mbps",
    )
    with lab_up(document) as lab:
        leader = ask(lab, "rack", "list")[1]["leader"]
        hosts = sorted(
            (f"r02-h0{n}" for n in (1, 2, 3, 4)),
            key=lambda host: (host != leader) != ("control" in sys.argv),
        )
        execute(
            "gangway",
            "certs",
            "issue",
            lab.layout.certificates,
            "--role",
            "host",
            "--rack",
            "r09",
            *hosts,
        )
        lab.command("strike", "pause", "r02")  # so that all stop at once
        for host in hosts:
            edit_config(lab, host, lambda config: config.update(rack="r09"))
            lab.command("strike", "kill", host)
        lab.command("undo", "pause")
        for host in hosts:
            lab.command("undo", "kill", host)
            time.sleep(1.5)
        all_live(lab, 6)
        time.sleep(6)
        print("r02 was led by", leader)
        print(lab.gangway("rack", "list").stdout)

        report = lab.layout.drain_reports / "drain.json"
        status, text = attempt(
            lab,
            "drain",
            "r01",
            "--cap",
            "20Mbps",
            "--max-pause",
            "60s",
            "--report",
            report,
            timeout=400,
        )
        print("status", status, *text.splitlines()[-3:], sep="\n  ")
        moves = json.loads(report.read_text())["moves"]
        aborts = [move["reason"] for move in moves if move["outcome"] == "ABORTED"]
        print("the first aborts:", aborts[:3])
        print("audit:", attempt_audit(lab)["audit"]["violations"][:1])

        lab.gangway("rack", "set-cap", "r09", "10Mbps")
        time.sleep(3)
        begin = time.monotonic_ns()
        for name in [name for name, vm in lab.vms().items() if vm["image_hosts"]][:6]:
            lab.gangway("vm", "export-image", name, lab.folder / "image")
        over = peaks(lab, begin)["r02", "out"] / 10e6
        return bool(status or aborts or over > 1), (
            f"with no fault the drain had {len(aborts)} aborts, and export-image used {over:.2f} times the rack's own cap"
        )


judge(case)
