"""`--move-definitions` puts a domain of a `--separate-racks` group into the rack of another one.

The other is shut off too, and its daemon is down, as in an upgrade. Only a host knows the groups of
its shut-off domains, and `hosts_too_near()` in control/drain/definitions.cc leaves out the hosts
that are not live. So silence counts as "no member here", and the drain exits with 0.

control: that daemon is up.
"""


from recorded_case import IS_CONTROL, main, need


def case(rig):
    def silent():
        return {host["name"] for host in need(rig.status(), "status")["hosts"] if not host["live"]}

    for name, host in {"db-1": "r01-h01", "db-2": "r02-h03"}.items():
        rig.define(name, host, labels=dict(group="db"), start=False)
    need(rig.cli("group", "group", "set", "db", "--separate-racks")["ok"], "the rule is set")
    if not IS_CONTROL:
        rig.strike("kill", "r02-h03")
        need(rig.soon(30, lambda: silent() == {"r02-h03"}), "its rack misses the host")

    drain = rig.cli("drain", "drain", "r01", "--move-definitions")
    need(drain["ok"], drain)
    places = {name: host for host in rig.uris for name in rig.on_disk(host)["defined"]}
    racks = {rig.rack_of[host] for host in places.values()}
    return len(racks) == 2, f"the drain exited with {drain['status']}; they are defined on {places}"


main(case, racks=(1, 3))
