"""Compares a drain's count of resends with the hosts' logs of arrivals, in `recorded_lab`."""

import collections

from recorded_case import need


def arrived(rig):
    """How many pages have entered a rack, and how many of those had entered it before."""
    from gangway_lab import arrivals

    names = collections.defaultdict(list)
    for host, rack in rig.rack_of.items():
        for batch in arrivals.read(rig.layout.host(host).arrivals, host):
            names[batch.gang, rack, batch.tenant] += memoryview(batch.names).cast("Q")
    pages = sum(map(len, names.values()))
    return pages, pages - sum(len(set(each)) for each in names.values())


def start_still(rig, name, host, pages, shared=1):
    """A domain that fills so many pages, and never writes to them again."""
    rig.define(name, host, pages=pages, shared=shared, writes=0)
    console = rig.layout.guest_console(name)
    need(rig.soon(60, lambda: b"." in console.read_bytes()), "the guest fills its memory")
    need(rig.soon(30, lambda: name in [vm["name"] for vm in rig.vms()]), "it is listed")


def live(rig):
    return {host["name"] for host in rig.status()["hosts"] if host["live"]}


def begin_drain(rig, places, mbps, **more):
    body = dict(places=places, cap_bits_per_second=mbps * 10**6, max_pause_us=30 * 10**6)
    call = rig.ask("drain", "POST /v1/drains", body | more)
    need(call["ok"], call["reply"])
    return call["reply"]["id"]


def steer(rig, *words):
    call = rig.cli("steer", "drains", *words)
    need(call["status"] == 0, call["said"])


def judge(rig, id):
    """Waits for the drain's end. Returns whether its count is right or called doubtful, and why."""
    reply = need(rig.cli("watch", "drains", "watch", id)["reply"], "the drain ends")
    drain = reply.get("drain", reply)
    need(drain["result"] == "DRAINED", drain["refusals"])
    pages, twice = arrived(rig)
    need(twice > 0, "some pages cross again")
    counts = [drain["pages"], drain.get("staged", {}).get("pages", {})]
    lost = sum(each.get(key, 0) for each in counts for key in ("lost_in_flight", "lacked_bases"))
    return drain["resent"] + lost >= twice or bool(drain["uncounted_racks"]), (
        f"{twice} of {pages} pages had crossed before; the report has resent = {drain['resent']}, "
        f"{lost} lost in flight, and uncounted_racks = {drain['uncounted_racks']}"
    )
