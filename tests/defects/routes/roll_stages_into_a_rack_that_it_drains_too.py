"""A roll with `--at-once 2 --return` stages r03 and r04 while it works on r01 and r02. Neither staging
knows that the other rack will be cordoned with its own, so each sends all its pages there. Both are
called staged, and both drains then send everything again, in the window. Control: `--at-once 1`."""

# Slow: it rolls four racks.

import shlex

from common import BIN, ask, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge


def case():
    guests = [vms(f"in-{rack}", count=1, rack=rack, pools={}) for rack in ("r03", "r04")]
    with lab_up(scenario(*guests, hosts=(2, 2, 2, 2))) as lab:
        client = shlex.join(map(str, [BIN / "gangway", "--config", lab.layout.client_config]))
        work = f"sleep 2; while {client} drains list | grep -q 'staging.*running'; do sleep 1; done"
        options = ["--at-once", 2 if WITH_TRIGGER else 1, "--return", "--max-pause", "60s"]
        lab.gangway("roll", "r01", "r02", "r03", "r04", "--reboots=false", "--run", work, *options)
        sent = {
            drain["places"][0]: (drain["staged"]["pages"]["crossed"], drain["pages"]["crossed"])
            for drain in ask(lab, "drains", "list")
            if "staged" in drain
        }
        in_vain = any(0 < staged < 2 * later for staged, later in sent.values())
        return in_vain, f"pages that crossed in each staging, and in its drain: {sent}"


judge(case)
