"""A program's look-up finds nothing, so it sends `"guests": null` or `"to": null`, which the API's schema
forbids. A null in a list is refused, but one in place of the list is read as an empty list, which means
"any". So a prune for some guests deletes every guest's image, and a drain sends its guests wherever it
likes. Control: the null is inside the list."""

import time

from common import lab_up
from harness import scenario, vms
from https import Api
from ops import WITH_TRIGGER, judge

MISSING = None if WITH_TRIGGER else [None]


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(2, 2, 2))) as lab:
        lab.drain("r01", "--to", "r02")
        time.sleep(3)
        accepted = []
        for route, body in {
            "POST /v1/images/prune": {"guests": MISSING, "older_than_seconds": 1},
            "POST /v1/drains": {"places": ["r02"], "to": MISSING},
        }.items():
            reply = Api(lab).send(route, body)
            print(route, body, reply.status, reply.body[:100])
            if reply.status == 200:
                accepted.append(route)
        return bool(accepted), f"{MISSING!r} was accepted by {accepted}"


judge(case)
