"""The Grafana dashboard that the package has."""

import json
import re
import subprocess
from pathlib import Path

from harness import paused_in_a_drain, scenario, vms, wait_for
from https import Api

DASHBOARD = json.loads((Path(__file__).parents[2] / "packaging/dashboard.json").read_text())
TARGETS = [target for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]


def test_each_query_is_valid(tmp_path):
    queries = [target["expr"].replace("$__rate_interval", "1m") for target in TARGETS]
    rules = [{"record": f"query_{n}", "expr": query} for n, query in enumerate(queries)]
    (tmp_path / "rules").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    printed = subprocess.check_output(["promtool", "check", "rules", tmp_path / "rules"], text=True)
    assert TARGETS and f"{len(TARGETS)} rules found" in printed


def test_each_metric_exists_with_the_labels_of_its_legend(lab):
    lab.up(scenario(vms(count=1)))

    def scrape_with_the_move():
        text = Api(lab).send("GET /metrics").body.decode()
        return "\ngangway_move_" in text and text

    with paused_in_a_drain(lab, "web-0001"):
        scrape = wait_for(scrape_with_the_move)
    for target in TARGETS:
        for metric in re.findall(r"gangway_\w+", target["expr"]):
            sample = re.search(rf"^{metric}[{{ ].*", scrape, re.MULTILINE)
            assert sample, metric
            for label in re.findall(r"{{(\w+)}}", target.get("legendFormat", "")):
                assert f'{label}="' in sample[0], (metric, label)
