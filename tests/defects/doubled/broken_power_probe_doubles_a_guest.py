"""The power probe is a Python script whose file is missing. Python then exits with 2, as it does
for a wrong option, and as sh does for a syntax error. Gangway takes 2 for "off", and never
tries the probe on a host that it knows to be on: `doctor` finds nothing. A host is cut off from
the network, and its guest is started a second time. With `control` the probe works.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import attempt, lab_up
from gangway_lab import processes
from harness import scenario, vms
from steps import judge


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        if "control" not in sys.argv:
            lab.layout.power_probe.write_text(
                f'#!/bin/sh\nexec /usr/bin/python3 {lab.folder}/ipmi-status.py "$@"\n'
            )
        time.sleep(10)
        status, text = attempt(lab, "doctor")
        print(f"doctor: status {status}; it mentions the probe: {'probe' in text}")
        lab.command("strike", "partition", "r01-h01")
        time.sleep(25)
        print(lab.gangway("events", "--limit", "2").stdout)
        running = {line["host"] for line in lab.log("web-0001") if processes.is_alive(line["pid"])}
        return len(running) > 1, f"web-0001 runs on {sorted(running)}"


judge(case)
