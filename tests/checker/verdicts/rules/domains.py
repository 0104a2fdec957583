"""Domains are as their owners left them, in exactly one place."""

import itertools
from types import SimpleNamespace as Bag

from ..story import POWER, awaits_its_owner


def is_left_by_virsh(s, name, host, at):
    """Whether that host's libvirtd died in a `virsh migrate` from it, which then undefines nothing,
    and the domain has since not been seen there, been moved from or to there, or been lost
    with that host's power."""
    cut = [
        act["begin"]
        for act in s.r["acts"]
        if (act["domain"], act["host"], act["verb"], act["ok"]) == (name, host, "migrate", False)
        and act["end"] < at
        and any(
            f.begin > act["begin"]
            for f in s.struck(act["begin"], act["end"], [host], ["kill-libvirtd"])
        )
    ]
    if not cut or any(
        rest["libvirt"][name]["copies"].get(host, {}).get("state", "shut off") != "shut off"
        for rest in s.r["rests"]
        if max(cut) < rest["at"] < at
    ):
        return False
    for loss in s.struck(max(cut), at, [host], POWER):
        seen = [vms[name]["host"] for c, vms in s.lists if name in vms and c.end < loss.begin]
        if not seen or seen[-1] == host:
            return False
    return not any(
        m.guest == name
        and host in (m.source, m.destination)
        and max(cut) < (m.handed_over or 0) < at
        for m in s.moves.values()
    )


def awaits_a_lost_virsh(s, name, host, copy, at):
    """Whether that is the QEMU which waits for a `virsh migrate` whose source has lost power or its
    libvirtd. It is libvirt's own, so Gangway must leave it alone."""
    moves = [m for m in s.moves.values() if (m.guest, m.destination) == (name, host) and m.opened]
    return (copy["state"], copy["persistent"]) == ("paused", False) and any(
        (act["domain"], act["verb"], act["value"], act["ok"]) == (name, "migrate", host, False)
        and act["end"] < at
        and s.struck(act["begin"], act["end"], [act["host"]], [*POWER, "kill-libvirtd"])
        and not any(act["begin"] < move.decided and move.opened < at for move in moves)
        for act in s.r["acts"]
    )


def may_have_autostart(s, name, at):
    acts = [a for a in s.r["acts"] if (a["domain"], a["what"]) == (name, "autostart")]
    values = {s.r["domains"][name]["autostart"]}
    for act in (act for act in acts if act["begin"] < at):
        values = {act["value"]} if act["ok"] and act["end"] < at else values | {act["value"]}
    return True in values


def may_have_lost_power(s, name, begin, end):
    """Whether a host lost power while it had a process of that domain, or was an end of its move."""
    stays = [(it.host, it.born, it.dead) for it in s.instances.get(name, ())]
    # A suspended domain arrives without running, so its log does not show that host.
    for move in (move for move in s.moves.values() if move.guest == name and move.handed_over):
        later = [it.born for it in s.instances.get(name, ()) if it.born > move.handed_over]
        stays.append((move.destination, move.opened, min(later, default=end)))
    stays += [
        (a["value"], a["begin"], a["end"] + 1)
        for a in s.r["acts"]
        if (a["domain"], a["what"]) == (name, "place")
    ]
    return any(
        since - 1 <= fault.begin <= until + 1
        for host, since, until in stays
        for fault in s.struck(begin, end, [host], POWER)
    )


def autostarts(s, name, begin, end):
    """Yields the instances that a rebooted host may have started for their autostart."""
    instances = s.instances.get(name, ())
    for before, it in zip(instances, instances[1:]):
        if it.first["event"] == "start" and begin < it.born < end:
            losses = s.struck(before.born, it.born, [it.host], POWER)
            if any(may_have_autostart(s, name, loss.begin) for loss in losses):
                yield it


def domains_do_as_their_owners_say(s):
    for at, name, hosts in s.r.get("doubles", ()):
        yield "A5 H4", at, f"libvirt had {name} running on {hosts}"
    for name, first in s.r.get("domains", {}).items():
        acts = [Bag(**act) for act in s.r["acts"] if act["domain"] == name]
        moves = [m for m in s.moves.values() if m.guest == name and m.opened]
        known, since = dict(first), 0
        for rest in s.r["rests"]:
            at, found = rest["at"], rest["libvirt"][name]
            gone = [h for h, c in found["copies"].items() if awaits_a_lost_virsh(s, name, h, c, at)]
            found = dict(
                copies={host: copy for host, copy in found["copies"].items() if host not in gone},
                qemus=[host for host in found["qemus"] if host not in gone],
            )
            lately = [a for a in acts if since < a.begin < at]
            idle = [host for host, copy in found["copies"].items() if copy["state"] == "shut off"]
            spare = [host for host in idle if is_left_by_virsh(s, name, host, at)]
            is_single = 1 in (len(found["copies"]), len(found["copies"]) - len(spare))
            if not is_single or not all(copy["persistent"] for copy in found["copies"].values()):
                yield "B4 H3 K1", at, f"{name} is not defined in exactly one place: { {h: (c['state'], c['persistent']) for h, c in found['copies'].items()} }"
            active = [host for host, copy in found["copies"].items() if copy["state"] != "shut off"]
            listed = [
                vm["host"]
                for vm in rest["vms"]
                if vm["name"] == name and not (awaits_its_owner(vm) and vm["host"] in idle)
            ]
            if rest["settled"] and not active == listed == found["qemus"]:
                yield "H1 K5", at, f"{name} is active on {active}, listed on {listed}, and has QEMUs on {found['qemus']}"
            copy = (
                found["copies"].get(active[0])
                if active
                else next(iter(found["copies"].values()), None)
            )
            for what in known if copy else ():
                allowed, last = {known[what]}, None
                for act in lately:
                    if act.what == what:
                        allowed, last = (
                            ({act.value}, act) if act.ok else (allowed | {act.value}, last)
                        )
                    elif (
                        act.what == "place" and what == "autostart"
                    ):  # virsh migrate does not carry it
                        allowed = allowed | {False}
                if what == "state" and may_have_lost_power(s, name, since, at):
                    allowed |= {"shut off"}
                if what == "state" and any(autostarts(s, name, since, at)):
                    allowed |= {"running"}
                if copy[what] not in allowed:
                    near = last and [
                        f"{m.outcome} move from {m.opened - last.end:+.2f} to {m.decided - last.end:+.2f} s"
                        for m in moves
                        if m.opened - 1 < last.end < m.decided + 1
                    ]
                    promise = {"state": "H1 H2", "tenant": "H8"}.get(what, "H3 B4")
                    yield promise, last.end if last else at, f"{what} of {name} is {copy[what]!r}, not {allowed}" + (
                        f" as `{last.verb}` on {last.host} left it; {near}" if last else ""
                    )
                known[what] = copy[what]
            since = at


def plugged_disks_stay(s):
    for act in s.r.get("acts", ()):
        rest = next((rest for rest in s.r["rests"] if rest["at"] > act["end"]), None)
        if rest and act["what"] == "disk" and act["ok"]:
            for host, copy in rest["libvirt"][act["domain"]]["copies"].items():
                if act["value"] not in copy["disks"]:
                    yield "H3 B4", act["end"], f"{act['domain']} lacks {act['value']} on {host}"


def no_domain_runs_where_it_is_safe(s):
    for there in s.r.get("present", ()):
        for call, said in itertools.chain(*s.sightings.values()):
            during = there["since"] < call.begin and call.end < there["until"]
            if (
                during
                and said["safe_to_switch_off"]
                and there["host"] in s.hosts_of(said["places"])
            ):
                promises = "E1 H6 E4" if call.via == "cli" else "E1 H6"
                yield promises, call.end, f"{there['host']} is called safe, and runs {there['domain']}"


RULES = (
    plugged_disks_stay,
    no_domain_runs_where_it_is_safe,
    domains_do_as_their_owners_say,
)
