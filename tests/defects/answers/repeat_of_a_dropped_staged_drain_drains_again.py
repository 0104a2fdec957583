"""The repeat of a request whose drain is no longer kept cordons and drains its rack again.

docs/api.md: a reused `request_id` gets 409 "if its drain is no longer kept". This drain has adopted
a staging, so its id is not made from the request's, and only an event links the two.
`drain_of_request()` in control/places/drain_request.cc skips that event once the drain has been
dropped. It does the same for a request that has joined an open drain.

control: nothing is staged.
"""

# Slow: it takes about 30 s.

from recorded_case import IS_CONTROL, main, need

KEPT = 20  # finished drains
REQUEST = dict(places=["r01"], request_id="4711")


def case(rig):
    def run(*words):
        call = rig.cli("other", *words)
        need(call["status"] == 0, call["said"])

    if not IS_CONTROL:
        run("stage", "r01")
    id = rig.ask("drain", "POST /v1/drains", REQUEST)["reply"]["id"]
    run("drains", "watch", id)
    run("uncordon", "r01")
    for _ in range(KEPT):
        run("drain", "r02-h01")
    is_dropped = lambda: rig.ask("watch", f"GET /v1/drains/{id}")["status"] == 404
    need(rig.soon(60, is_dropped), "the first drain is dropped")
    repeat = rig.ask("drain", "POST /v1/drains", REQUEST)
    cordoned = [rack["name"] for rack in rig.status()["racks"] if rack["cordoned"]]
    return repeat["status"] == 409, f"the repeat got {repeat['status']}; cordoned racks: {cordoned}"


main(case)
