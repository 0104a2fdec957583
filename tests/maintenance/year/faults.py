"""Faults between drains, and the switching off and on that a drain is for."""

import math
import time

from . import agreement, commands, virsh

from .cluster import eventually, require, require_equal
from .model import RUNNING


_OUTAGES = ("power-loss", "wipe", "stale-disk")


def _mortal(cluster, hosts):
    return [host for host in hosts if host not in cluster.spared]


def strike_harmlessly(cluster):
    """A fault that may cost time, but must change nothing else. Returns it, and its target."""
    model = cluster.model
    host, control = cluster.pick(model.powered()), cluster.pick(cluster.control_hosts)
    choices = [(fault, host) for fault in ("kill-libvirtd", "pause", "partition", "one-way")]
    choices += [("partition", model.rack_of(host)), ("slow-disk", host), ("disk-full", host)]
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
        cluster.draw(virsh.WEIGHTS)(cluster)
    time.sleep(max(0, until - time.monotonic()))
    cluster.undo(fault, target)


def switch_off(cluster, hosts, fault="power-loss", confirm=None):
    """Promise 3: an emulated guest there is restored if it has an image, and otherwise rebooted.
    A domain stays off. The lab says that the hosts are off, unless `confirm` is there to do so."""
    model = cluster.model
    guests = model.listed(hosts) if hosts else []
    for guest in guests:
        cluster.logs.note_killed(guest.name)
    for drain in model.open_drains():
        if drain.paused and any(guest.image for guest in guests):
            drain.lifts.append([time.monotonic_ns(), math.inf])
    for host in hosts:
        cluster.strike(fault, host, *["--no-confirm"] * bool(confirm))
    model.off.update(hosts)
    if confirm:
        confirm()
    for guest in guests:
        if guest.is_domain:
            model.stop(guest)
        else:
            _expect_restart(cluster, guest)
            # The event is written with the decision, and the chosen host may be off too.
            model.restarts_in_vain += model.restarts[-1:] * (len(hosts) - 1)


def _expect_restart(cluster, guest):
    model = cluster.model
    guest.may_restart_on = {h for h in model.hosts if not model.cordoned(h)} | {guest.host}
    guest.host, guest.state, guest.epoch = None, RUNNING, guest.epoch + 1
    model.restarts.append(("restored" if guest.image else "rebooted", guest.name))
    if guest.image:
        cluster.logs.expect_restore(guest.name, guest.image)
    else:
        cluster.logs.expect_boot(guest.name)


def switch_on(cluster, hosts=None):
    model = cluster.model
    for host in hosts or sorted(model.off):
        for fault in _OUTAGES:
            cluster.undo(fault, host)
        model.off.discard(host)
        model.stays_off.discard(host)
        for guest in model.guests.values():
            if guest.host == host and guest.autostart and not guest.listed:
                virsh.note_started(cluster, guest)


def lose_a_host(cluster):
    """Without warning. Its guests must have somewhere to go, and their images a live replica."""
    model = cluster.model
    hosts = _mortal(cluster, model.powered())
    host = cluster.pick([g.host for g in model.listed() if g.host in hosts] or hosts)
    if model.off or not model.destinations([host]):
        return
    if any(model.separated(guest) for guest in model.listed([host])):
        return
    if cluster.chance(0.3):
        _switch_off_unseen(cluster, host)
    else:
        switch_off(cluster, [host], cluster.pick(_OUTAGES))
    if cluster.chance(0.6):
        agreement.settle(cluster)
    switch_on(cluster)
    agreement.settle(cluster)
    commands.read_events(cluster)
    for guest in model.listed():
        if guest.image:
            commands.export_image(cluster, guest)


def _switch_off_unseen(cluster, host):
    """No guest may be restarted before `host confirm-off`."""

    def confirm():
        hosts = lambda: {each["name"]: each for each in cluster.ask("host list")}
        eventually(lambda: require(not hosts()[host]["live"], f"{host} is still live"))
        time.sleep(3)
        for guest in cluster.model.listed([host]):
            cluster.logs.read(guest.name)
        cluster.gangway("host confirm-off", host)

    switch_off(cluster, [host], confirm=confirm)


def lose_a_guest_and_its_image(cluster):
    """Beyond what is covered. Gangway must stop and say so, until `vm reboot`."""
    model = cluster.model
    vms = {vm["name"]: vm for vm in cluster.ask("vm list")}
    holders = lambda guest: sorted({guest.host, *vms[guest.name]["image_hosts"]})
    guest = cluster.pick(
        g for g in model.listed() if g.image and not cluster.spared.intersection(holders(g))
    )
    if not guest or model.off or model.open_drains() or not model.destinations(holders(guest)):
        return
    if any(map(model.separated, model.listed(holders(guest)))):
        return
    if others := [g.name for g in model.listed() if g.image and g is not guest]:
        cluster.gangway("image prune", *others)
    for each in model.listed():
        each.image = None
    hosts = holders(guest)
    cluster.logs.note_killed(guest.name)
    del model.guests[guest.name]
    switch_off(cluster, hosts, "wipe")
    switch_on(cluster)
    state = lambda: next(vm for vm in cluster.ask("vm list") if vm["name"] == guest.name)["state"]
    eventually(lambda: require_equal(f"the state of {guest.name}", state(), "failed"))
    cluster.logs.read(guest.name)
    model.restarts_in_vain += [("restored", guest.name)] * len(hosts)
    cluster.gangway("vm reboot", guest.name)
    cluster.reboots[guest.name] = time.monotonic()
    model.guests[guest.name] = guest
    _expect_restart(cluster, guest)


def black_out(cluster):
    """Every machine loses power at once, and comes back."""
    for host in cluster.control_hosts:
        cluster.strike("power-loss", host)
    switch_off(cluster, cluster.model.hosts)
    switch_on(cluster)
    cluster.undo()


def do_the_maintenance(cluster, drain):
    """Switches off what was called safe. Later steps switch it on again."""
    hosts = _mortal(cluster, set(cluster.model.hosts_in(drain.places)) - cluster.model.off)
    if drain.stays_safe and hosts:
        switch_off(cluster, sorted(hosts))
        for host in sorted(hosts) * cluster.chance(0.5):
            cluster.gangway("host confirm-off", host, "--stays-off")
            cluster.model.stays_off.add(host)


WEIGHTS = {passing_fault: 5, lose_a_host: 2, lose_a_guest_and_its_image: 1, switch_on: 6}
