"""For 20 minutes, each start of a guest takes 2 minutes to fail. GangwayGuestsDown must fire.
With `control`, each takes 1 minute."""

# Open: the alert's rule remembers for only 90 s that a guest was stopped.

import json
import subprocess

from common import TREE
from ops import WITH_TRIGGER, judge


def case():
    scrapes = (["stopped"] + ["booting"] * (8 if WITH_TRIGGER else 4)) * 20
    series = [
        {
            "series": f'gangway_guests{{state="{state}"}}',
            "values": " ".join(str(int(each == state)) for each in scrapes),
        }
        for state in ("stopped", "booting")
    ]
    has_fired = {
        "expr": 'max(max_over_time(ALERTS{alertname="GangwayGuestsDown",alertstate="firing"}[20m]))',
        "eval_time": "20m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    document = {
        "rule_files": [str(TREE / "packaging/alerts.yml")],
        "evaluation_interval": "15s",
        "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [has_fired]}],
    }
    command = ["promtool", "test", "rules", "/dev/stdin"]
    done = subprocess.run(command, input=json.dumps(document), capture_output=True, text=True)
    is_silent = "got: nil" in done.stdout + done.stderr
    assert is_silent or done.returncode == 0, done
    return is_silent, f"the alert has fired: {not is_silent}"


judge(case)
