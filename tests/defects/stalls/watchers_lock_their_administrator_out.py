"""An administrator drains a rack host by host, or watches from scripts: 32 commands hold a
connection each. The next one, `drains cancel`, is hung up on without a word, and reports that
no coordinator answered.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import time

from common import lab_up
from harness import BIN, scenario, vms
from steps import STILL, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="16MiB", **STILL), hosts=(2, 2), cap="2Mbps")) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
        command = [BIN / "gangway", "--config", lab.layout.client_config, "drains", "watch"]
        watchers = [
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for _ in range(32)
        ]
        try:
            time.sleep(10)
            status, line = last_line(lab, "--timeout", "10s", "drains", "cancel")
        finally:
            for watcher in watchers:
                watcher.kill()
        print("drains cancel:", status, line)
        return (
            status != 0 and "no coordinator" in line,
            f"with a healthy coordinator, `drains cancel` exits with {status}",
        )


judge(case)
