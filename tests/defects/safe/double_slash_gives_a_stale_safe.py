"""A script joins "https://host:7443/" and "/v1/drains". The router ignores the empty part, but the
check that the coordinator is still in office looks for "/v1/" at the start. So a replaced
coordinator says that a rack is safe to switch off while it runs guests.
"""

# Open: expected to fail until this defect is fixed.

import json
import time

from common import ask, lab_up
from harness import scenario, vms
from https import Api, api_addresses
from steps import coordinator, cut_off_but_for_its_api, judge


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(2, 2))) as lab:
        old = coordinator(lab)
        drain = ask(lab, "drain", "r02")["id"]
        time.sleep(8)
        cut_off_but_for_its_api(lab, old)
        time.sleep(10)
        lab.gangway("uncordon", "r02")
        lab.gangway("drain", "r01", "--max-pause", "60s")
        print(lab.gangway("vm", "list").stdout)
        said = {}
        for path in (f"/v1/drains/{drain}/report", f"//v1/drains/{drain}/report"):
            reply = Api(lab, address=api_addresses(lab)[int(old[-1]) - 1]).send("GET " + path)
            said[path] = (
                reply.status == 200 and json.loads(reply.body)["drain"]["safe_to_switch_off"]
            )
            print(f"{old}: GET {path}: {reply.status}, safe_to_switch_off: {said[path]}")
        return (
            any(said.values()),
            f"r02 runs two guests; a replaced coordinator called it safe: {any(said.values())}",
        )


judge(case)
