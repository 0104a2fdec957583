"""An administrator's script sends one bad body of just under 4 MiB. It must be refused with 400 or 404, and
the coordinator must keep its term. This is tried with two bodies. With `control`, they have 4 KB."""

# Slow: unit tests of the routes cover the cause.

import json
import sys

from common import attempt, json_in
from https import Api, coordinator_address
from small import run, soon

SCALE = 1 if "control" in sys.argv else 1000
NAMES = [f"{number:x}" for number in range(480 * SCALE)]
REQUESTS = {
    "POST /v1/drains": json.dumps({"return_to": NAMES}, separators=(",", ":")),
    "POST /v1/plans": '{"places":' + "[" * 4000 * SCALE,
}


def case(lab, fleet):
    term = lambda: json_in(attempt(lab, "status", "--json")[1])["term"]
    results = []
    for route, body in REQUESTS.items():
        before = term()
        status = Api(lab, "lab", coordinator_address(lab)).status(route, body)
        results.append((route, status, bool(soon(lambda: term() != before, 3))))
    verdict = "; ".join(f"{each[0]} gets {each[1]}, and a new term: {each[2]}" for each in results)
    return any(is_deposed for _, _, is_deposed in results), verdict


run(case, hosts=(1, 1))
