"""A request to move a guest joins an open move of that guest. Later the guest is moved elsewhere. A
repeat of the request, with its `request_id`, then starts a new drain, which undoes the newer move.

api.md: "A repeat then gets the first result, even if that drain has ended." A request that joins is
remembered only by its event, and one that joins a move writes nothing, so it gets no event.
In `control` the request starts the first move itself.
"""

from fleet_lab import judge
from recorded_case import IS_CONTROL, need
from recorded_lab import Rig

LIMITS = dict(cap_bits_per_second=2 * 10**6, max_pause_us=30 * 10**6)


def play(rig):
    rig.define("web", "r01-h01", writes=0, shared=0)
    need(rig.soon(30, rig.vms), "the domain is not listed")
    hosts = lambda: list(rig.census()["copies"]["web"])

    def request(id):
        body = LIMITS | dict(guests=["web"], to=["r02-h01"], request_id=id)
        call = rig.ask("move", "POST /v1/drains", body)
        need(call["ok"], call["reply"])
        return call["reply"]["id"]

    first = request("2" if IS_CONTROL else "1")
    need(request("2") == first, "the request did not join the open move")
    need(rig.cli("watch", "drains", "watch", first)["status"] == 0, "the first move failed")
    newer = rig.cli("move", "vm", "move", "web", "--to", "r02-h02", "--max-pause", "30s")
    need(newer["status"] == 0 and rig.soon(30, lambda: hosts() == ["r02-h02"]), newer["said"])

    again = request("2")
    rig.cli("watch", "drains", "watch", again)
    return (
        again == first and hosts() == ["r02-h02"],
        f"the request got {first}, and its repeat {again}; "
        f"the guest was last moved to r02-h02, and is on {hosts()}",
    )


def case():
    with Rig(1, racks=(1, 2)) as rig:
        is_right, verdict = play(rig)
    return not is_right, verdict


judge(case)
