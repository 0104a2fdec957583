"""A drain with a `request_id` adopts a staging, and its guest is returned afterwards. Once that drain is
no longer kept, the request is sent again, as by a job queue. The manual promises 409. But such a drain
has the staging's id, so nothing is retired under the request's, and `drain_of_request()` passes over
the event of a drain that is gone. The rack is cordoned and emptied again. Control: nothing is staged.
"""

# Slow: it needs over twenty drains.

from common import ask, attempt, lab_up
from harness import scenario, vms
from https import Api
from ops import WITH_TRIGGER, judge

REQUEST = {"places": ["r01"], "max_pause_us": 60_000_000, "request_id": "8127364509182736451"}


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2, 1))) as lab:
        if WITH_TRIGGER:
            lab.stage("r01")
        first = Api(lab).json("POST /v1/drains", REQUEST)["id"]
        lab.gangway("drains", "watch", first)
        lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
        assert Api(lab).json("POST /v1/drains", REQUEST)["id"] == first
        for _ in range(200):
            lab.gangway("drain", "r03")
            if first not in [drain["id"] for drain in ask(lab, "drains", "list")]:
                break
        else:
            raise AssertionError("the first drain is still kept")
        reply = Api(lab).send("POST /v1/drains", REQUEST)
        attempt(lab, "drains", "watch")
        racks = [vm["rack"] for vm in lab.vms().values()]
        return racks != ["r01"], f"the repeat got {reply.status}, and the guest is in {racks}"


judge(case)
