"""The order of the year: drains, what happens between and during them, and the inspections."""

import time

from . import commands, creep, drains, faults, virsh
from .agreement import settle
from .cluster import require_equal
from .guest_logs import GuestLogs
from .model import PAUSED

INSPECTIONS = 10
_STEPS = commands.WEIGHTS | virsh.WEIGHTS | faults.WEIGHTS | {drains.ask_about_an_old_drain: 5}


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
            while len(model.drains) < count * period // inspections - 2:
                _take_steps(cluster, cluster.random.randint(2, 9))
                _drain_something(cluster)
            samples.append(_inspect(cluster))
            print(f"{len(model.drains)} drains in {time.monotonic() - began:.0f} s", flush=True)
            if period == 2:
                cluster.spared = cluster.long_lived | set(cluster.control_hosts)
        commands.read_events(cluster)
    finally:
        print(", ".join(f"{name} {number}" for name, number in sorted(cluster.counts.items())))
    creep.judge(samples)


def _take_steps(cluster, count):
    for step in cluster.random.choices(list(_STEPS), _STEPS.values(), k=count):
        cluster.note(f"-- {step.__name__}")
        step(cluster)
        settle(cluster)


def _make_room(cluster):
    """Mostly, an administrator who has nowhere to drain to takes hosts back into service."""
    model = cluster.model
    while len(model.destinations()) < 6 and cluster.chance(0.9):
        place = cluster.pick(sorted(model.cordons | model.off))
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
    if cluster.chance(0.6):
        drain = drains.start(cluster, places, to)
    else:
        drain = drains.start(cluster, places, to, megabits=cluster.pick([4, 10]), detach=True)
        _meddle(cluster, drain)
    if cluster.chance(0.3):
        faults.do_the_maintenance(cluster, drain)
    settle(cluster)


def _meddle(cluster, drain):
    """Does things while a slow drain is open, and then lets it finish or cancels it."""
    for _ in range(cluster.random.randint(1, 3)):
        time.sleep(cluster.random.uniform(0, 1.5))
        cluster.pick(_MEDDLING)(cluster, drain)
    if cancelled := cluster.chance(0.25):
        drain.disturbed = True
        cluster.gangway("drains cancel", drain.id)
    else:
        drains.set_cap(cluster, drain, 200)
    drains.wait_for_end(cluster, drain, cancelled)


def _pause_for_other_work(cluster, drain):
    if drains.pause(cluster, drain):
        drains.follow_moves(cluster)
        settle(cluster)
        _take_steps(cluster, cluster.random.randint(0, 4))
        drains.steer(cluster, drain, "resume")


def _strike(cluster, drain):
    fault, target = faults.strike_harmlessly(cluster)
    time.sleep(cluster.pick([0, 1, 4]))
    cluster.undo(fault, target)


def _set_cpu(cluster, drain):
    if reply := drains.steer(cluster, drain, "set-cpu", 1.5):
        require_equal("its cores", reply["cpu_cores"], 1.5)


def _set_cap(cluster, drain):
    drains.set_cap(cluster, drain, cluster.pick([3, 20]))


_MEDDLING = [_pause_for_other_work] * 3 + [_strike, _strike, _set_cpu, _set_cap]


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
        "drains": len(model.drains),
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
