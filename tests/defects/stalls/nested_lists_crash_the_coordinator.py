"""A request of under 2 MiB has lists nested 900,000 deep. Protobuf's parser flattens those at any depth,
and `has_null_in_list()` then recurses until the coordinator's stack overflows.
Control: they are 90 deep."""

import http.client

from common import ask, lab_up
from gangway_lab import processes
from harness import scenario, vms
from https import Api
from ops import WITH_TRIGGER, judge, tail, within

DEPTH = 900_000 if WITH_TRIGGER else 90


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:
        name = ask(lab, "status")["coordinator"]
        pid = lab.hosts()[name]["pid"]
        assert processes.arguments(pid)
        body = '{"places": ["r01"], "to": ' + "[" * DEPTH + "null" + "]" * DEPTH + "}"
        try:
            return False, f"the reply is {Api(lab).status('POST /v1/plans', body)}"
        except (OSError, http.client.HTTPException):
            has_ended = within(10, lambda: not any(processes.arguments(pid)))
        tail(lab.layout.host(name).log, 6)
        return bool(has_ended), f"no reply, and {name} has {'' if has_ended else 'not '}ended"


judge(case)
