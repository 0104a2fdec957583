"""Two drains with `--move-definitions` put two domains of a `--separate-hosts` group on one host.

`place_on()` in control/drain/definitions.cc asks the host for the members that it has by now, and
looks up the others in `given`. Each drain has its own `given`, and nothing checks the rule again
when the move opens. So drains that come to their definitions together choose the same host. The
same goes for `--separate-racks`.

control: one drain empties both hosts.
"""

# Slow: its set-up is a race between the two drains.

from recorded_case import IS_CONTROL, main, need

HOMES = {"db-1": "r01-h01", "db-2": "r01-h02"}


def case(rig):
    def drain(*places):
        calls.append(rig.cli("drain", "drain", *places, "--to", "r02", "--move-definitions"))

    for name, host in HOMES.items():
        rig.define(name, host, labels=dict(group="db"), start=False)
    need(rig.cli("group", "group", "set", "db", "--separate-hosts")["ok"], "the rule is set")
    calls = []
    if IS_CONTROL:
        drain(*HOMES.values())
    else:
        for thread in [rig.thread(drain, host) for host in HOMES.values()]:
            thread.join()
    need(all(call["status"] == 0 for call in calls), calls)
    places = {name: host for host in rig.uris for name in rig.on_disk(host)["defined"]}
    return len(set(places.values())) == 2, f"the definitions are on {places}"


main(case, racks=(2, 2))
