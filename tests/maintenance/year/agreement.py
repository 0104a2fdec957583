"""Compares the model with Gangway's lists, with every host's libvirt, and with the processes."""

import time
import xml.etree.ElementTree as xml
from collections import Counter

import libvirt
from gangway_lab import processes
from gangway_lab.events import Events
from gangway_lab.final_check import copies_among
from virt import Copy

from .cluster import Objection, eventually, require, require_equal
from .model import COPIES, PAUSED, RUNNING, SHUT_OFF

NAMESPACE = "urn:gangway:guest"
LOWERING_NS = 2 * 10**9  # until a lower cap binds, as in tests/checker


def settle(cluster):
    """Returns once everything agrees with the model. No move may be under way."""
    for name in cluster.model.guests:
        cluster.logs.read(name)  # what a log objects to does not get better by waiting
    if cluster.recovering:
        eventually(lambda: _require_answers(cluster))
        cluster.recovering = False
    eventually(lambda: _compare(cluster))
    crashes = [e for e in Events(cluster.layout.events).read() if e["event"] == "crashed"]
    require(not crashes, f"a daemon has ended by itself: {crashes}")
    cluster.model.note_what_open_drains_may_do()


def _require_answers(cluster):
    checkup = cluster.ask("doctor", "r03-h01", status=(0, 3))
    require_equal("hosts", sorted(h["name"] for h in checkup["hosts"]), cluster.model.powered())
    for finding in checkup["findings"]:
        concerns_us = set(finding["hosts"]) - cluster.model.off
        if finding["severity"] == "PROBLEM" and finding["topic"] != "drain":
            require(not concerns_us, f"doctor finds {finding}")


def _compare(cluster):
    vms = {vm["name"]: vm for vm in cluster.ask("vm list")}
    _follow_restarts(cluster.model, vms)
    _compare_guests(cluster.model, vms)
    _compare_status(cluster, cluster.ask("status"), vms)
    try:
        _compare_libvirt(cluster)
    except libvirt.libvirtError as error:
        cluster.libvirt = type(cluster.libvirt)(cluster.lab)  # with new connections
        raise Objection(f"libvirt: {error}") from None
    _compare_processes(cluster)
    cluster.may_be_listed = set(vms)
    for name, vm in vms.items():
        if vm["kind"] == "emulated":
            cluster.model.guests[name].epoch = vm["epoch"]


def _follow_restarts(model, vms):
    for guest in model.listed():
        if guest.host is None:
            vm = vms.get(guest.name, {})
            require(
                vm.get("state") == "running" and vm["epoch"] >= guest.epoch,
                f"{guest.name} is not restarted: {vm}",
            )
            require(vm["host"] in guest.may_restart_on, f"{guest.name} restarted on {vm['host']}")
            guest.arrive(vm["host"])
    for lift in (lift for drain in model.drains for lift in drain.lifts):
        lift[1] = min(lift[1], time.monotonic_ns() + LOWERING_NS)


def _compare_guests(model, vms):
    require_equal("the guests listed", sorted(vms), sorted(g.name for g in model.listed()))
    safe = model.hosts_in(p for drain in model.drains if drain.stays_safe for p in drain.places)
    for guest in model.listed():
        vm = vms[guest.name]
        expected = {
            "host": guest.host,
            "rack": model.rack_of(guest.host),
            "state": "suspended" if guest.state == PAUSED else "running",
            "kind": "libvirt" if guest.is_domain else "emulated",
            "memory_bytes": guest.memory,
            "tenant": guest.tenant,
            "isolated": guest.isolated,
            "group": guest.group,
            "destination": "",
            "uncommitted_source": "",
        }
        require_equal(guest.name, {key: vm[key] for key in expected}, expected)
        require(vm["epoch"] >= guest.epoch, f"the epoch of {guest.name} is below {guest.epoch}")
        require(vm["unmovable"] or not guest.manager, f"{guest.name} has a manager, yet may move")
        holders = set(vm["image_hosts"])
        require_equal(f"replicas of {guest.name}", len(holders), COPIES * bool(guest.image))
        require(not holders & set(safe), f"{guest.name} has a replica on a safe host: {holders}")


def _compare_status(cluster, status, vms):
    model = cluster.model
    for host in status["hosts"]:
        name = host["name"]
        expected = {
            "live": name not in model.off,
            "cordoned": model.cordoned(name),
            "guests": len(model.listed([name])),
            "used_bytes": sum(guest.memory for guest in model.listed([name])),
            "unmanaged_guests": [],
        }
        require_equal(name, {key: host[key] for key in expected}, expected)
    for rack in status["racks"]:
        name, live = rack["name"], set(model.racks[rack["name"]]) - model.off
        expected = {
            "reachable": bool(live),
            "live_hosts": len(live),
            "cordoned": name in model.cordons,
            "own_cap_bits_per_second": model.caps.get(name, 0),
            "guests": len(model.listed([name])),
        }
        require_equal(name, {key: rack[key] for key in expected}, expected)
    require_equal("hosts", [host["name"] for host in status["hosts"]], model.hosts)
    require_equal("open", sorted(status["open_drains"]), sorted(d.id for d in model.open_drains()))
    require_equal(
        "images", status["images"]["images"], sum(bool(v["image_hosts"]) for v in vms.values())
    )
    if not model.off:
        require(not status["images"]["under_replicated"], f"images: {status['images']}")
    troubles = ("unconfirmed", "disputes", "broken_promise", "unreadable_records")
    require(not any(status.get(key) for key in troubles), f"status: {status}")
    require(all(m["healthy"] and not m["learner"] for m in status["store"]), f"{status['store']}")


def _labels(definition):
    element = xml.fromstring(definition).find(f"metadata/{{{NAMESPACE}}}guest")
    labels = {} if element is None else element.attrib
    texts = [labels.get(key, "") for key in ("tenant", "group", "manager")]
    return [*texts, labels.get("isolated") == "true"]


def _compare_libvirt(cluster):
    for host in cluster.model.powered():
        domains = {d.name(): d for d in cluster.libvirt.connection(host).listAllDomains()}
        guests = [g for g in cluster.model.guests.values() if g.is_domain and g.host == host]
        require_equal(
            f"libvirt on {host}",
            {name: cluster.libvirt.copy(host, name) for name in domains},
            dict.fromkeys(cluster.model.inactive_domains(host), Copy(SHUT_OFF, True, False))
            | {g.name: Copy(g.state, g.persistent, g.autostart) for g in guests},
        )
        for guest in guests:
            live = domains[guest.name].XMLDesc()
            kept = domains[guest.name].XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
            labels = [guest.tenant, guest.group, guest.manager, guest.isolated]
            require_equal(f"labels of {guest.name}", _labels(live), labels)
            for text in [live] + [kept] * guest.persistent:
                cards = text.count("<interface ")
                require(guest.network_cards in (None, cards), f"{guest.name} has {cards} cards")
            if guest.persistent:
                require_equal(f"persistent labels of {guest.name}", _labels(kept), labels)
                title = xml.fromstring(kept).findtext("title", "")
                require_equal(f"the definition of {guest.name}", title, guest.title)


def _compare_processes(cluster):
    names = [file.name.split(".")[0] for file in cluster.layout.guests.glob("*.spec.json")]
    pids = processes.descendants(int(cluster.layout.reaper_pid.read_text()))
    found = Counter(name for name, _ in copies_among(pids, cluster.layout, names))
    require_equal("processes of guests", found, {guest.name: 1 for guest in cluster.model.listed()})
    for guest in cluster.model.listed():
        expected = {RUNNING: guest.host, PAUSED: None}[guest.state]
        require_equal(f"{guest.name} by its log", cluster.logs.runs_on(guest.name), expected)
