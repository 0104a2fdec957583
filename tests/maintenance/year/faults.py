"""Faults between drains, and the switching off and on that a drain is for."""

import time

from . import agreement, commands, virsh

from .model import RUNNING

NOTICE_SECONDS = 5  # in which Gangway learns of a change to a definition: docs/libvirt.md


def _mortal(cluster, hosts):
    return [host for host in hosts if host not in cluster.spared]


def strike_harmlessly(cluster):
    """A fault that may cost time, but must change nothing else. Returns it, and its target."""
    model = cluster.model
    host, control = cluster.pick(model.powered()), cluster.pick(cluster.control_hosts)
    choices = [(fault, host) for fault in ("kill-libvirtd", "pause", "partition", "one-way")]
    choices += [("partition", model.rack_of(host)), ("slow-disk", host)]
    choices += [("pause", "coordinator"), ("partition", "coordinator"), ("pause", "store-quorum")]
    choices += [("kill", each) for each in _mortal(cluster, model.powered())[:8:2]]
    if control not in cluster.spared:
        choices += [("kill", "coordinator"), ("kill", "store-quorum"), ("power-loss", control)]
        choices += [("wipe", control)]
    fault, target = cluster.pick(choices)
    cluster.strike(fault, target)
    return fault, target


def passing_fault(cluster):
    """Others go on using virsh meanwhile."""
    fault, target = strike_harmlessly(cluster)
    until = time.monotonic() + cluster.pick([0, 1, 4, 7])
    for _ in range(cluster.pick([0, 2, 4]) * (fault != "kill-libvirtd")):
        cluster.random.choices(list(virsh.WEIGHTS), virsh.WEIGHTS.values())[0](cluster)
    time.sleep(max(0, until - time.monotonic()))
    cluster.undo(fault, target)


def switch_off(cluster, hosts, fault="power-loss"):
    """Promise 3: each guest there is restored if it has an image, and otherwise rebooted."""
    model = cluster.model
    guests = model.listed(hosts) if hosts else []
    if guests:
        time.sleep(max(0, cluster.last_virsh + NOTICE_SECONDS + 1 - time.monotonic()))
    for host in hosts:
        cluster.strike(fault, host)
    model.off.update(hosts)
    for guest in guests:
        cluster.logs.note_killed(guest.name)
        if guest.manager:
            model.stop(guest)
            continue
        guest.may_restart_on = {h for h in model.hosts if not model.cordoned(h)} | {guest.host}
        guest.host, guest.state, guest.epoch = None, RUNNING, guest.epoch + 1
        guest.saved_once = False
        model.restarts.append(("restored" if guest.image else "rebooted", guest.name))
        if guest.image:
            cluster.logs.expect_restore(guest.name, guest.image)
        else:
            cluster.logs.expect_boot(guest.name)


def switch_on(cluster, hosts=None):
    model = cluster.model
    for host in hosts or sorted(model.off):
        for fault in ("power-loss", "wipe"):
            cluster.undo(fault, host)
        model.off.discard(host)
        for guest in model.guests.values():
            if guest.host == host and guest.autostart and not guest.listed:
                virsh.note_started(cluster, guest)


def lose_a_host(cluster):
    """Without warning. Its guests must have somewhere to go, and their images a live replica."""
    model = cluster.model
    hosts = _mortal(cluster, model.powered())
    host = cluster.pick([g.host for g in model.listed() if g.host in hosts] or hosts)
    if model.off or model.open_drains() or not model.destinations([host]):
        return
    if any(model.separated(guest) for guest in model.listed([host])):
        return
    switch_off(cluster, [host], cluster.pick(["power-loss", "power-loss", "wipe"]))
    if cluster.chance(0.6):
        agreement.settle(cluster)
        if cluster.chance(0.5):
            cluster.gangway("host confirm-off", host)
    switch_on(cluster)
    agreement.settle(cluster)
    commands.read_events(cluster)
    for guest in model.listed():
        if guest.image:
            commands.export_image(cluster, guest)


def do_the_maintenance(cluster, drain):
    """Switches off what was called safe. Later steps switch it on again."""
    hosts = _mortal(cluster, set(cluster.model.hosts_in(drain.places)) - cluster.model.off)
    if drain.stays_safe and hosts:
        switch_off(cluster, sorted(hosts))


WEIGHTS = {passing_fault: 3, lose_a_host: 1.2, switch_on: 6}
