"""What administrators, other users and faults do while a slow drain is open."""

import signal
import subprocess
import time

from harness import BIN

from . import commands, drains, faults, virsh
from .agreement import settle
from .cluster import eventually, require, require_equal
from .model import RUNNING, now_ms

SLOW = (3, 4, 10)  # caps, in Mbps
LINUX, LINUX_BYTES = "linux-0001", 30e6  # at least that much crosses the core when it moves


def meddle(cluster, drain, take_steps):
    """Returns once every drain has ended, and has been judged."""
    model = cluster.model
    for _ in range(cluster.random.randint(1, 3)):
        time.sleep(cluster.random.uniform(0, 1.5))
        step = cluster.draw(_WEIGHTS)
        cluster.note(f"-- meanwhile: {step.__name__}")
        step(cluster, drain, *[take_steps] * (step is _pause_for_other_work))
        model.note_what_open_drains_may_do()
    for each in model.open_drains():
        if cluster.chance(0.25):
            _disturb(cluster)
            each.cancelled = True
            cluster.gangway("drains cancel", each.id)
        else:
            drains.set_cap(cluster, each, 200)
    drains.wait_for_ends(cluster)


def _disturb(cluster):
    for drain in cluster.model.open_drains():
        drain.disturbed = True


def _pause_for_other_work(cluster, _, take_steps):
    model = cluster.model
    for drain in model.open_drains():
        drain.paused = drains.pause(cluster, drain)
    drains.wait_for_ends(cluster)
    settle(cluster)
    take_steps(cluster, cluster.random.randint(0, 5))
    for drain in model.open_drains():
        drains.steer(cluster, drain, "resume")
        drain.paused = False


def _strike(cluster, _):
    fault, target = faults.strike_harmlessly(cluster)
    time.sleep(cluster.pick([0, 1, 4]))
    cluster.undo(fault, target)


def _set_cpu(cluster, drain):
    if reply := drains.steer(cluster, drain, "set-cpu", 1.5):
        require_equal("its cores", reply["cpu_cores"], 1.5)


def _set_cap(cluster, drain):
    drains.set_cap(cluster, drain, cluster.pick(SLOW))


def _watch_and_press_ctrl_c(cluster, drain):
    """Ctrl-C only stops the display."""
    line = [BIN / "gangway", "--config", cluster.layout.client_config, "drains", "watch", drain.id]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as client:
        client.stdout.readline()
        client.send_signal(signal.SIGINT)
        client.communicate()


def _linux_is_midway(cluster, drain):
    """Whether its move is open, and the cap keeps that from ending for many seconds."""
    guest, model = cluster.model.guests[LINUX], cluster.model
    vm = next((vm for vm in cluster.ask("vm list") if vm["name"] == LINUX), None)
    crossed = (time.monotonic_ns() - drain.began_ns) / 1e9 * drain.cap / 8
    return (
        vm
        and vm["host"] == guest.host in model.hosts_in(drain.places)
        and vm["destination"]
        and model.rack_of(vm["destination"]) != vm["rack"]
        and crossed < LINUX_BYTES / 2
    )


def _repeat_the_command(cluster, drain):
    if _linux_is_midway(cluster, drain):  # so the drain is certainly open
        again = cluster.gangway("drain", *reversed(drain.places), "--detach")
        require_equal("the drain that was repeated", again["id"], drain.id)


def _touch_a_moving_domain(cluster, drain):
    if _linux_is_midway(cluster, drain):
        _disturb(cluster)
        steps = [virsh.edit, virsh.flip_autostart, virsh.relabel, virsh.suspend, virsh.resume]
        cluster.only_domain = LINUX
        cluster.pick([*steps, virsh.destroy, virsh.restart])(cluster)
        cluster.only_domain = None


def _destroy_a_domain_that_may_be_leaving(cluster, drain):
    """If it was handed over first, it runs on at its destination. Otherwise it stays off."""
    guests = [g for g in cluster.model.listed(drain.places) if g.is_domain and g.state == RUNNING]
    if not (guest := cluster.pick(guests)):
        return
    _disturb(cluster)
    cluster.virsh(guest.host, "destroy", guest.name, may_fail=True)

    def fate():
        vm = next((vm for vm in cluster.ask("vm list") if vm["name"] == guest.name), None)
        require(not vm or vm["host"] != guest.host, f"it was destroyed, but is {vm}")
        return vm

    if not eventually(fate):
        cluster.logs.note_killed(guest.name)
        cluster.model.stop(guest)


def _start_a_domain(cluster, _):
    """If its host is being drained, it is moved too."""
    _disturb(cluster)
    cluster.pick([virsh.add, virsh.start])(cluster)


def _label(cluster, _):
    _disturb(cluster)
    if guest := cluster.pick(g for g in cluster.model.listed() if g.is_domain):
        if now_ms() - guest.started_ms > 5000:  # or Gangway need not know of it yet
            commands.label(cluster, guest)


def _delete(cluster, drain):
    _disturb(cluster)
    if guest := cluster.pick(g for g in cluster.model.listed(drain.places) if not g.is_domain):
        commands.delete(cluster, guest)


def _leaves_room(cluster, places):
    model = cluster.model
    return all(model.destinations(places, drain.to) for drain in model.open_drains())


def _cordon(cluster, _):
    place = cluster.pick([*cluster.model.racks, *cluster.model.hosts])
    if _leaves_room(cluster, [place]):
        commands.cordon(cluster, place)


def _drain_something_else(cluster, _):
    """Often it is where the first drain's guests are going."""
    model = cluster.model
    taken = model.being_drained()
    busy = [vm[key] for vm in cluster.ask("vm list") for key in ("host", "destination")]
    host = cluster.pick([h for h in busy if h and h not in taken] + model.hosts)
    place = cluster.pick([host, model.rack_of(host)])
    if _leaves_room(cluster, [place]) and not taken.intersection(model.hosts_in([place])):
        drains.start(cluster, [place], [], megabits=cluster.pick(SLOW), detach=True)


_WEIGHTS = {
    _pause_for_other_work: 5,
    _strike: 4,
    _set_cpu: 1,
    _set_cap: 1,
    _watch_and_press_ctrl_c: 1,
    _repeat_the_command: 1,
    _touch_a_moving_domain: 6,
    _destroy_a_domain_that_may_be_leaving: 2,
    _start_a_domain: 3,
    _label: 3,
    _delete: 2,
    _cordon: 3,
    _drain_something_else: 4,
}
