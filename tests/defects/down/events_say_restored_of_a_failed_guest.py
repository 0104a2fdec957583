"""Both replicas of an image are destroyed, and the guest's host loses power. The guest fails, but
`events` says only "restored".
"""

# Open: expected to fail until this defect is fixed.

import os
import sys
import time
import traceback
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms, wait_for

NAME = "web-0001"


def main():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 3))) as lab:
        lab.gangway("drain", "r01", "--max-pause", "5s")
        guest = lab.vms()[NAME]
        for host in guest["image_hosts"]:
            for log in Path(lab.hosts()[host]["data_dir"], "vault").glob("*.log"):
                with open(log, "r+b") as file:
                    file.write(bytes(log.stat().st_size))
                    os.fsync(file.fileno())
        lines = len(lab.log(NAME))
        lab.command("strike", "power-loss", guest["host"], "--for", "1s")
        wait_for(lambda: time.sleep(0.5) or lab.vms()[NAME]["state"] == "failed", 120)
        time.sleep(10)
        assert len(lab.log(NAME)) == lines, "it ran again"
        print("vm list: failed:", lab.vms()[NAME]["last_error"])
        events = [event for event in ask(lab, "events") if event["subject"] == NAME]
        for event in events:
            print("event:", event["kind"], event["text"])
    wrong = events[-1]["kind"] in ("restored", "rebooted")
    print(
        "DEFECT: the guest never ran again, and its last event says that it was restored"
        if wrong
        else "OK: the events tell of the failure"
    )
    return int(wrong)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
