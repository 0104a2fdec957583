"""`vm move web db --to A` has moved web, and is still open for db. The operator moves web back to
the host that it came from. The older drain takes it away again, and so undoes the newer request.

A route is never marked as done: its drain moves the guest whenever that is on the route's source.
In `control` the first drain has ended before web is moved back.
"""

from fleet_lab import judge
from recorded_case import IS_CONTROL, need
from recorded_lab import Rig

HOME, AWAY = "r02-h02", "r02-h01"


def play(rig):
    rig.define("web", HOME, writes=0, pages=16, shared=0)
    rig.define("db", "r01-h01", writes=0, pages=2000, shared=0)
    need(rig.soon(30, lambda: len(rig.vms()) == 2), "the domains are not listed")
    hosts = lambda: list(rig.census()["copies"]["web"])
    move = lambda *words: rig.cli("move", "vm", "move", *words, "--max-pause", "30s")
    drains = lambda *words: rig.cli("steer", "drains", *words, patience=60)

    started = move("web", "db", "--to", AWAY, "--cap", "2Mbps", "--detach")
    first = need(started["reply"], started["said"])["id"]
    progress = lambda: rig.ask("watch", f"GET /v1/drains/{first}")["reply"]
    has_moved = lambda: progress()["moves"]["committed"] and hosts() == [AWAY]
    need(rig.soon(60, has_moved), "web did not move")

    def finish_first():
        drains("set-cap", first, "100Mbps"), drains("watch", first)

    if IS_CONTROL:
        finish_first()
    need(IS_CONTROL or progress()["state"] == "RUNNING", "the first drain has ended too soon")
    calls = []
    command = rig.thread(lambda: calls.append(move("web", "--to", HOME)))
    command.join(15)
    finish_first()
    command.join(10)
    arrivals = [line["host"] for line in rig.lab.log("web") if line.get("loaded")]
    said = f"exited with {calls[0]['status']}" if calls else "has not ended"
    return (
        arrivals == [AWAY, HOME],
        f"`vm move web --to {HOME}` {said}; the first drain is {progress()['state']}; web is on {hosts()}, after moves to {arrivals}",
    )


def case():
    with Rig(1, racks=(1, 2)) as rig:
        is_right, verdict = play(rig)
    return not is_right, verdict


judge(case)
