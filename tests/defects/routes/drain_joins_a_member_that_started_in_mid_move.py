"""A drain hands a guest of a `--separate-hosts` group over to a host on which another one runs.

The other was started there while the first was still being copied, and `vm list` has shown it
there since well before the handover. The rule is checked only when a move is ordered, by
`Dispatcher::order()` in control/drain/dispatcher.cc. The drain exits with 0, and says nothing,
although another host was free.

control: the other is started before the drain.
"""

from recorded_case import IS_CONTROL, main, need


def case(rig):
    listed = lambda: {vm["name"]: vm for vm in rig.vms()}
    start_other = lambda host: rig.define("db-2", host, 30, 10, labels=dict(group="db"))
    rig.define("db-1", "r01-h01", 1500, labels=dict(group="db"))
    need(rig.cli("group", "group", "set", "db", "--separate-hosts")["ok"], "the rule is set")
    if IS_CONTROL:
        start_other("r02-h01")
    need(rig.soon(30, lambda: len(listed()) == 1 + IS_CONTROL), "they are listed")
    need(rig.soon(60, rig.layout.guest_console("db-1").read_bytes), "db-1 has booted")
    words, calls = "drain r01 --cap 2Mbps --max-pause 30s".split(), []
    drain = rig.thread(lambda: calls.append(rig.cli("drain", *words)))
    destination = need(rig.soon(30, lambda: listed()["db-1"]["destination"]), "the move opens")
    if not IS_CONTROL:
        start_other(destination)
    need(rig.soon(30, lambda: "db-2" in listed()), "the other is listed")
    need(listed()["db-1"]["host"] == "r01-h01", "the first is not yet handed over")
    need(rig.cli("steer", "drains", "set-cap", "50Mbps")["ok"], "the cap is raised")
    drain.join()
    need(calls[0]["ok"], calls)
    places = {name: host for name, host, _ in rig.qemus()}
    said = f"the drain exited with {calls[0]['status']}; the guests run on {places}"
    return len(set(places.values())) == 2, said


main(case)
