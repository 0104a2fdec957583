"""A client repeats a request with its `request_id`, as api.md tells it to after a lost reply. The first
one had worked. The repeat gets 404 or 409, which say that it did not, in place of the first result.

Three cases: the moved guest has since been shut off; its destination has since been
cordoned; a staging's drain has since ended. `control` repeats each before that change.
"""

from recorded_case import IS_CONTROL, main, need

LIMITS = dict(cap_bits_per_second=40 * 10**6, max_pause_us=30 * 10**6)


def case(rig):
    rig.define("web", "r01-h01", writes=0, pages=16)
    rig.define("db", "r01-h01", writes=0, pages=16)
    need(rig.soon(30, lambda: len(rig.vms()) == 2), "the domains are not listed")
    wrong = []

    def finish(route, body):
        first = rig.ask("first", route, body)
        need(first["ok"], first["reply"])
        now = lambda: rig.ask("watch", f"GET /v1/drains/{first['reply']['id']}?wait_ms=2000")[
            "reply"
        ]
        has_ended = (
            lambda drain: drain["result"] == "DRAINED"
            or drain["kind"] == "STAGE_PAGES"
            and drain["staged"]["ready"]
        )
        need(rig.soon(60, lambda: has_ended(now())), f"{body} did not succeed")
        return first["reply"]["id"]

    def repeat_after(what, change, route, body):
        first = finish(route, body)
        if not IS_CONTROL:
            change()
        again = rig.ask("repeat", route, body)
        if not again["ok"] or again["reply"]["id"] != first:
            wrong.append(
                f"after {what}: {again['status']} {again['reply'].get('error')!r}, not {first}"
            )
        if IS_CONTROL:
            change()

    def shut_off():
        rig.virsh("r02-h01", "destroy", "web")
        need(rig.soon(30, lambda: len(rig.vms()) == 1), "web is still listed")

    drain = lambda place: lambda: finish("POST /v1/drains", LIMITS | dict(places=[place]))
    move = lambda guest, to, id: LIMITS | dict(guests=[guest], to=[to], request_id=id)
    repeat_after("the guest was shut off", shut_off, "POST /v1/drains", move("web", "r02-h01", "1"))
    repeat_after(
        "its destination was drained", drain("r02"), "POST /v1/drains", move("db", "r02", "2")
    )
    rig.ask("cordon", "POST /v1/cordons", dict(places=["r02"], cordoned=False))
    repeat_after(
        "the staged drain had ended",
        drain("r01"),
        "POST /v1/stagings",
        dict(places=["r01"], request_id="3"),
    )
    return not wrong, "; ".join(wrong) or "each repeat got the first result"


main(case, racks=(2, 2))
