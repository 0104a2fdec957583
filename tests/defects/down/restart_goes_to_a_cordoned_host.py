"""r01-h01 is cordoned ("no new guests"). r01-h02 loses power. Its guest is started on the cordoned
host, just after an event has said that it waits for an uncordoned one.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from harness import scenario, vms
from steps import judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="8MiB"), hosts=(2,), host_memory="16MiB")) as lab:
        (name,) = [name for name, vm in lab.vms().items() if vm["host"] == "r01-h02"]
        print(last_line(lab, "cordon", "r01-h01"))
        lab.command("strike", "power-loss", "r01-h02")
        time.sleep(25)
        print(
            lab.gangway("events", "--limit", "4").stdout, lab.gangway("host", "list").stdout, sep=""
        )
        host = lab.vms()[name]["host"]
        return host == "r01-h01", f"{name} is on {host}, and r01-h01 is cordoned"


judge(case)
