"""docs/api.md: a reused request_id gets 409 if it names other places, and a repeat gets the first result.
For `guests` with `to`, neither holds. Control: a plain repeat, with nothing changed."""

from fleet_lab import WITH_TRIGGER, judge, site, wait_for
from https import Api


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        first = {"guests": ["db"], "to": ["r02"], "request_id": "4711", "max_pause_us": 60_000_000}
        drain = Api(fleet.lab).json("POST /v1/drains", first)["id"]
        fleet.must("drains", "watch", drain)
        if not WITH_TRIGGER:
            same = Api(fleet.lab).json("POST /v1/drains", first)["id"] == drain
            return not same, f"a repeat gets the first drain: {same}"
        reused = Api(fleet.lab).status("POST /v1/drains", first | {"to": ["r03"]})
        fleet.domain("r02-h01", "db").destroy()
        wait_for(lambda: not fleet.running())
        repeated = Api(fleet.lab).status("POST /v1/drains", first)
        return (reused, repeated) != (409, 200), (
            f"the id with another `to` got {reused}; a true repeat, once the guest had stopped, got {repeated}"
        )


judge(case)
