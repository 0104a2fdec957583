"""A rack loses power: a host with a domain, and the control host that coordinates. The new coordinator
gives gangway_host_guests 0 for that host, so GangwayHostUnreachable never fires.
The shipped rules are run by promtool over the scraped metrics. Control: only the host loses power."""


import json
import re
import subprocess
from pathlib import Path

from fleet_lab import WITH_TRIGGER, judge, site, wait_for
from https import Api, api_addresses

HOST = "r01-h01"


def firing(folder, metrics):
    """What promtool says of the alerts that fire if these values last for ten minutes."""
    series = [line.rpartition(" ") for line in metrics.splitlines() if line.startswith("gangway_")]
    test = {
        "interval": "1m",
        "input_series": [
            {"series": name, "values": f"{float(value):f}+0x10"} for name, _, value in series
        ],
        "promql_expr_test": [
            {"expr": 'ALERTS{alertstate="firing"}', "eval_time": "10m", "exp_samples": []}
        ],
    }
    rules = next(Path("packaging").rglob("alerts.yml")).resolve()
    (folder / "test.yml").write_text(json.dumps({"rule_files": [str(rules)], "tests": [test]}))
    done = subprocess.run(
        ["promtool", "test", "rules", folder / "test.yml"], capture_output=True, text=True
    )
    said = done.stdout + done.stderr
    assert done.returncode == 0 or "got:" in said, said
    return re.findall(r"\{[^{}]*alertname[^{}]*\}", said)


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST)
        old = fleet.ask("status")["coordinator"]
        for host in [HOST, old] if WITH_TRIGGER else [HOST]:
            lab.command("strike", "power-loss", host, "--no-confirm")
        wait_for(lambda: not fleet.is_live(HOST) and fleet.is_live("r02-h01"))
        fleet.run("status")
        address = api_addresses(lab)[int(fleet.ask("status")["coordinator"][-1]) - 1]

        def scrape():
            text = Api(lab, address=address).send("GET /metrics").body.decode()
            return "gangway_coordinator 1" in text and text

        metrics = wait_for(scrape)
        print(*(line for line in metrics.splitlines() if HOST in line), sep="\n")
        alerts = firing(lab.folder, metrics)
        print("Firing:", *alerts, sep="\n  ")
        if any('"r01' in alert for alert in alerts):
            return False, f"an alert names {HOST} or its rack"
        return True, f"{HOST} has lost power with the domain db, and no alert names it or its rack"


judge(case)
