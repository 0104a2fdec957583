"""The coordinator has `copies = 2`, and the other control hosts have 1. `doctor` passes. The
coordinator reboots, and its successor at once deletes one replica of every image. With
`control` all have 2.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, last_line, reconfigure, within


def case():
    with lab_up(scenario(vms(count=2, memory="2MiB"), hosts=(1, 2))) as lab:
        assert last_line(lab, "drain", "r01", "--max-pause", "60s")[0] == 0
        lab.gangway("uncordon", "r01")
        first = ask(lab, "status")["coordinator"]
        for name in CONTROL:
            if name != first:
                reconfigure(
                    lab,
                    [name],
                    lambda config: config["control"].update(copies=1 if WITH_TRIGGER else 2),
                )
                wait_for(
                    lambda: all(member["healthy"] for member in ask(lab, "status")["store"]), 60
                )
        assert ask(lab, "status")["coordinator"] == first, "the coordinator has changed"
        said = attempt(lab, "doctor", "r01")[1] + lab.gangway("status").stdout
        print(
            "doctor:",
            last_line(lab, "doctor", "r01"),
            "; it or `status` speaks of copies:",
            "copies" in said,
        )
        replicas = lambda: [len(vm["image_hosts"]) for vm in lab.vms().values()]
        print("replicas:", replicas())
        lab.command("strike", "power-loss", first)
        time.sleep(5)
        lab.command("undo")
        within(15, lambda: replicas() == [1, 1])
        print(
            "replicas:",
            replicas(),
            ask(lab, "status")["images"],
            "; events:",
            [event["kind"] for event in ask(lab, "events")][-3:],
        )
        lost = 1 in replicas() and "copies" not in said
        return (
            lost,
            "replicas were deleted, with no warning"
            if lost
            else "the replicas stay, or the difference was reported",
        )


judge(case)
