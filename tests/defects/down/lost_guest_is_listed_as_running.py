"""A host loses power, the probe says so, and no other host has room for its guest. recovery.md
says that the guest is then `stopped`, and operations.md that GangwayGuestsDown fires. Every
answer says that it is running.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import ask, lab_up
from harness import scenario, vms, wait_for
from https import Api
from steps import judge


def case():
    with lab_up(
        scenario(vms(count=2, memory="8MiB"), hosts=(2,), host_memory="8MiB")
        | {"drain": {"racks": ["r01"]}}
    ) as lab:
        lab.command("strike", "power-loss", "r01-h02")
        (name,) = [name for name, vm in lab.vms().items() if vm["host"] == "r01-h02"]
        down = wait_for(
            lambda: [e for e in ask(lab, "events") if e["kind"] == "down" and e["subject"] == name],
            60,
        )
        print("event:", down[0]["subject"], down[0]["text"])
        time.sleep(20)
        print(lab.gangway("vm", "list").stdout)
        print("status:", ask(lab, "status")["guests"])
        metrics = Api(lab).send("GET /metrics").body.decode().splitlines()
        print("metrics:", [line for line in metrics if line.startswith("gangway_guests")])
        state = lab.vms()[name]["state"]
        return (
            state == "running",
            f"20 s after Gangway knew that {name} was lost, it is listed as {state}",
        )


judge(case)
