"""The order of the year: drains, what happens between and during them, and the inspections."""

import time

from . import commands, creep, drains, faults, meddling, traffic, virsh
from .agreement import settle
from .guest_logs import GuestLogs
from .model import PAUSED

INSPECTIONS = 10
_STEPS = commands.WEIGHTS | virsh.WEIGHTS | faults.WEIGHTS | {drains.ask_about_an_old_drain: 5}
_LAST_MINUTE = virsh.add, virsh.start, virsh.suspend, virsh.resume, virsh.edit, virsh.flip_autostart


def live_through(cluster, count):
    cluster.logs, cluster.events = GuestLogs(cluster.lab), {}
    cluster.start()
    model = cluster.model
    for name in model.guests:
        cluster.logs.expect_boot(name)
    cluster.long_lived = cluster.spared = {model.racks[rack][0] for rack in ("r01", "r02")}
    settle(cluster)

    began, samples, inspections = time.monotonic(), [], min(INSPECTIONS, max(1, count // 10))
    try:
        for period in range(1, inspections + 1):
            cluster.favour.clear()
            while len(model.drains) < count * period // inspections - 2:
                _take_steps(cluster, cluster.random.randint(2, 9))
                _drain_something(cluster)
            samples.append(_inspect(cluster))
            print(f"{len(model.drains)} drains in {time.monotonic() - began:.0f} s", flush=True)
            if period == 2:
                cluster.spared = cluster.long_lived | set(cluster.control_hosts)
        _end_the_year(cluster)
    finally:
        print(", ".join(f"{name} {number}" for name, number in sorted(cluster.counts.items())))
    creep.judge(samples)


def _take_steps(cluster, count):
    for step in (cluster.draw(_STEPS) for _ in range(count)):
        cluster.note(f"-- {step.__name__}")
        step(cluster)
        settle(cluster)


def _work_during_a_pause(cluster, count):
    """Leaves a rack open, or a replica would have nowhere to go, and the drain would wait."""
    _take_steps(cluster, count)
    model = cluster.model
    for place in [*sorted(model.cordons), *model.racks]:
        if not model.destinations():
            faults.switch_on(cluster)
            commands.uncordon(cluster, place)
            settle(cluster)


def _end_the_year(cluster):
    _drain_something(cluster)  # so that some guests have images
    faults.switch_on(cluster)
    _remove_rules(cluster)
    settle(cluster)
    faults.black_out(cluster)
    settle(cluster)
    commands.read_events(cluster)
    for drain in cluster.model.drains:
        drains.ask_again(cluster, drain)
    pages, peak = traffic.require_each_page_once(cluster), traffic.require_under_the_caps(cluster)
    print(f"{pages} pages crossed once each. The fullest second had {peak:.3f} of its cap.")


def _make_room(cluster):
    """Mostly, an administrator who has nowhere to drain to takes hosts back into service."""
    model = cluster.model
    while len(model.destinations()) < 6 and cluster.chance(0.9):
        place = cluster.pick(sorted(model.off.union(model.cordons)))
        faults.switch_on(cluster, [h for h in model.hosts_in([place]) if h in model.off])
        commands.uncordon(cluster, place)
        settle(cluster)


def _drain_something(cluster):
    _make_room(cluster)
    cluster.note(f"== drain {len(cluster.model.drains) + 1}")
    places, to = drains.choose(cluster)
    if not drains.dry_run(cluster, places, to):
        return
    settle(cluster)
    if cluster.chance(0.5):
        for _ in range(cluster.pick([0, 0, 1, 3])):  # too late for Gangway to have noticed
            cluster.pick(_LAST_MINUTE)(cluster)
        drain = drains.start(cluster, places, to)
    else:
        drain = drains.start(cluster, places, to, cluster.pick(meddling.SLOW), detach=True)
        meddling.meddle(cluster, drain, _work_during_a_pause)
    if cluster.chance(0.3):
        faults.do_the_maintenance(cluster, drain)
    settle(cluster)


def _inspect(cluster):
    """Returns to the first day's guests, all in r01, and measures a drain of those."""
    model = cluster.model
    cluster.note("== inspection")
    faults.switch_on(cluster)
    settle(cluster)
    _remove_rules(cluster)
    for guest in list(model.guests.values()):
        _put_as_on_the_first_day(cluster, guest)
    for name in cluster.permanent:
        if name not in model.guests:
            commands.create(cluster, name)
    settle(cluster)
    drains.start(cluster, ["r02", "r03"], [], options=[])
    _remove_rules(cluster)
    settle(cluster)

    cpu_before = creep.cpu_seconds(cluster)
    drain = drains.start(cluster, ["r01"], ["r02"], options=[])
    sample = {
        "after drain": len(model.drains),
        "seconds": drain.report["drain"]["elapsed_seconds"],
        "CPU seconds": creep.cpu_seconds(cluster) - cpu_before,
    }
    _remove_rules(cluster)
    commands.prune(cluster, everything=True)
    settle(cluster)
    creep.require_empty_vaults(cluster)
    return sample | creep.measure(cluster)


def _remove_rules(cluster):
    model = cluster.model
    for place in sorted(model.cordons):  # a rack comes before its hosts
        commands.uncordon(cluster, place)
    for name in list(model.groups):
        commands.delete_group(cluster, name)
    for rack in [rack for rack, cap in model.caps.items() if cap]:
        commands.set_rack_cap(cluster, rack)


def _put_as_on_the_first_day(cluster, guest):
    virsh.remove_leftovers(cluster, guest)
    if guest.name in cluster.permanent and guest.is_domain:
        guest.tenant, guest.isolated, guest.group, guest.manager = "", False, "", ""
        virsh.write_labels(cluster, guest)
        if not guest.listed:
            virsh.start(cluster, guest)
        elif guest.state == PAUSED:
            virsh.resume(cluster, guest)
    elif guest.is_domain:
        if guest.listed:
            virsh.destroy(cluster, guest)
        if guest.persistent:
            virsh.undefine(cluster, guest)
    elif guest.name not in cluster.permanent:
        commands.delete(cluster, guest)
