"""Two requests with one id and different places are under way at once. Each has a deadline, so it is planned first.
One of them must get 409. With `control`, the second is sent after the first has its answer."""

# Open: the transaction that starts a drain does not compare the places.

import json

from common import lab_up
from harness import scenario, vms
from https import Api
from ops import WITH_TRIGGER, judge


def case():
    with lab_up(scenario(vms(count=1), hosts=(2, 2, 2, 2))) as lab:
        for number in range(1, 11):
            apis, answers = {place: Api(lab) for place in ("r03", "r04")}, {}

            def read(place):
                reply = apis[place].connection.getresponse()
                body = json.loads(reply.read())
                answers[place] = reply.status, body.get("places"), body.get("state")

            for api in apis.values():
                api.json("GET /v1/drains")  # so that both are connected
            for place, api in apis.items():
                body = json.dumps(
                    {"places": [place], "request_id": number, "deadline_seconds": 3600}
                )
                api.connection.request(
                    "POST", "/v1/drains", body, {"Content-Type": "application/json"}
                )
                if not WITH_TRIGGER:
                    read(place)
            for place in apis.keys() - answers.keys():
                read(place)
            if any(got[0] == 200 and got[1] != [place] for place, got in answers.items()):
                return True, f"round {number}: {answers}"
            for place in apis:
                lab.gangway("drain", place)
                lab.gangway("uncordon", place)
        return False, f"{answers}"


judge(case)
