"""A source's link is slow, and nothing fails. Its eight moves share that link, some connections
fall silent for 2 s, and Gangway takes that for a failure. Moves are aborted, and pages that had
left the source are sent again.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys

from common import ask, attempt, attempt_audit, lab_up
from harness import scenario, vms


def main():
    guests = vms(count=8, memory="16MiB", dirty="0kB/s", zero=0, pools={}, compress=1.0)
    with lab_up(scenario(guests, hosts=(1, 2), host_memory="256MiB", cap="400Mbps")) as lab:
        lab.command(
            "strike", "slow-link", "r01-h01", "--rate", "50Mbps" if "50" in sys.argv else "20Mbps"
        )
        report = lab.layout.drain_reports / "0.json"
        status, said = attempt(
            lab, "drain", "r01", "--max-pause", "60s", "--report", report, timeout=170
        )
        assert status in (0, 3), said
        drain = ask(lab, "drains", "list")[-1]
        print(
            "drain:",
            status,
            {key: value for key, value in drain["moves"].items() if value},
            {
                key: value
                for key, value in drain["pages"].items()
                if key in ("crossed", "resent", "lost_in_flight", "lacked_bases")
            },
        )
        print(
            "reasons:",
            {
                move["reason"]
                for move in json.loads(report.read_text())["moves"]
                if move["outcome"] == "ABORTED"
            },
        )
        lab.command("undo")
        print("the lab's audit:", attempt_audit(lab)["audit"])
        if not drain["moves"]["aborted"]:
            print("OK: the slow link only cost time")
            return 0
        print("DEFECT: a slow host was taken for a failed one")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
