"""A program asks whether two racks are empty, with `GET /v1/vms?on=r02&on=r01`, which is how HTTP
libraries send a list. `Routes::fill()` keeps the first value and drops the other. The reply is 200 with
no guest, although r01 has one. `gangway vm list` refuses a second `--on`. Control: r01 comes first."""

from common import lab_up
from harness import scenario, vms
from https import Api
from ops import WITH_TRIGGER, judge


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(1, 2))) as lab:
        lab.gangway("vm", "list", "--on", "r02", "--on", "r01", status=2)
        query = "on=r02&on=r01" if WITH_TRIGGER else "on=r01&on=r02"
        reply = Api(lab).send(f"GET /v1/vms?{query}")
        is_wrong = reply.status == 200 and b"web-0001" not in reply.body
        return is_wrong, f"{query} got {reply.status}: {reply.body[:60]}"


judge(case)
