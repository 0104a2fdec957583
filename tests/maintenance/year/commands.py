"""The commands of the operations guide, other than those of a drain. Each judges its own answer,
and tells the model what it must have changed."""

import hashlib
import json
import math
import operator
import subprocess
import time
from collections import Counter

from gangway_lab import tables
from https import Api, api_addresses, issue

from .cluster import eventually, require, require_equal
from .model import Guest, now_ms

GROUPS, TENANTS = ("db", "cache"), ("acme", "bank")
MOST_EMULATED = 9


def change(cluster, kind, verb, *arguments):
    """A command of which `gangway events` must then tell."""
    before = cluster.ask("events", "--limit", 1)[-1]["sequence"]
    reply = cluster.gangway(verb, *arguments)
    new = [e for e in cluster.ask("events") if e["sequence"] > before and e["actor"] == "lab"]
    require_equal(f"the events of {verb}", {event["kind"] for event in new}, {kind})
    return reply


def cordon(cluster, place=None):
    model = cluster.model
    place = place or cluster.pick([*model.racks, *model.hosts])
    if place in model.cordons:
        cluster.gangway("cordon", place)
    else:
        change(cluster, "cordon", "cordon", place)
    model.note_cordons([place])
    for drain in model.open_drains():
        drain.disturbed = True


def uncordon(cluster, place=None):
    model = cluster.model
    place = place or cluster.pick([*sorted(model.cordons)] * 5 + model.hosts)
    in_cordoned_rack = place in model.hosts and model.rack_of(place) in model.cordons
    if in_cordoned_rack or place in [p for drain in model.open_drains() for p in drain.places]:
        cluster.gangway("uncordon", place, status=1)
        return
    if model.being_drained().intersection(
        model.hosts_in([place])
    ):  # another cordon keeps those hosts closed
        if cluster.call("uncordon", place, status=(0, 1)).returncode:
            return
    else:
        cluster.gangway("uncordon", place)
    model.cordons.pop(place, None)
    model.may_end_safety([place])


def set_rack_cap(cluster, rack=None, megabits=None):
    if not rack:
        rack, megabits = cluster.pick(cluster.model.racks), cluster.pick([None, None, 100, 300])
    cluster.gangway("rack set-cap", rack, f"{megabits}Mbps" if megabits else "none")
    cluster.model.caps[rack] = (megabits or 0) * 10**6


def set_group(cluster):
    name = cluster.pick(GROUPS)
    rules = cluster.model.groups.setdefault(
        name, dict(name=name, separate_hosts=False, max_moving=0)
    )
    options = [
        cluster.pick([(["--separate-hosts"], True), (["--no-separate-hosts"], False)]),
        cluster.pick([(["--max-moving", 1], 1), (["--max-moving", "none"], 0)]),
        cluster.pick([(["--max-pause", "50s"], 50 * 10**6), (["--max-pause", "none"], None)]),
    ]
    named = list(zip(("separate_hosts", "max_moving", "max_pause_us"), options))
    words = []
    for key, (option, value) in cluster.random.sample(named, cluster.random.randint(1, 3)):
        rules[key] = value
        words += option
    if rules.get("max_pause_us") is None:
        rules.pop("max_pause_us", None)
    require_equal(name, cluster.gangway("group set", name, *words), rules)
    _compare_groups(cluster)


def delete_group(cluster, name=None):
    name = name or cluster.pick(GROUPS)
    cluster.gangway("group delete", name)
    cluster.model.groups.pop(name, None)
    _compare_groups(cluster)


def _compare_groups(cluster):
    found = {group["name"]: group for group in cluster.ask("group list")}
    require_equal("groups", found, cluster.model.groups)


def label(cluster, guest=None):
    guest = guest or cluster.pick(cluster.model.guests.values())
    tenant, group = cluster.pick(TENANTS), cluster.pick([*GROUPS, ""])
    choices = [
        (["--tenant", tenant], {"tenant": tenant}),
        (["--group", group], {"group": group}),
        (["--tenant", tenant, "--isolated"], {"tenant": tenant, "isolated": True}),
        (["--shared"], {"isolated": False}),
    ]
    words, labels = cluster.pick(choices)
    if not (guest.is_domain and guest.listed):
        cluster.gangway("vm label", guest.name, *words, status=2)
        guest = cluster.pick(each for each in cluster.model.listed() if each.is_domain)
    if guest:
        may_move = any(not drain.paused for drain in cluster.model.open_drains())
        done = cluster.call("vm label", guest.name, *words, status=(0, 1) if may_move else (0,))
        if done.returncode:
            return require("is moving" in done.stderr, f"vm label: {done.stderr}")
        vars(guest).update(labels)
        cluster.touched_ms[guest.name] = now_ms()


def write_spec(cluster, name):
    """Makes a guest of that name keep a log. A domain's QEMU reads the same file."""
    text = cluster.layout.guest_spec("web-0001").read_text()
    cluster.layout.guest_spec(name).write_text(text.replace("web-0001", name))


def create(cluster, name=None):
    """Names are used again, since a new guest must inherit nothing from an old one."""
    model = cluster.model
    names = [f"web-{number:04}" for number in range(1, MOST_EMULATED + 1)]
    if not (name := name or cluster.pick(each for each in names if each not in model.guests)):
        return
    guest = Guest(name, None, 4 << 20, is_domain=False)
    definition = {"name": name, "memory": "4MiB"}
    if name not in cluster.permanent:
        guest.group, guest.tenant = cluster.pick([*GROUPS, ""]), cluster.pick([*TENANTS, ""])
        guest.isolated = bool(guest.tenant) and cluster.chance(0.5)
        definition |= {k: v for k in ("group", "tenant", "isolated") if (v := getattr(guest, k))}
        write_spec(cluster, name)
    place = cluster.pick([None, cluster.pick(model.racks), cluster.pick(model.hosts)])
    if place and name not in cluster.permanent:
        definition["rack" if place in model.racks else "host"] = place
    else:
        place = None
    definition["emulated"] = {"arguments": ["--spec", cluster.layout.guest_spec(name)]}
    file = cluster.lab.folder / "vm.toml"
    file.write_text(tables.dumps({"vm": [definition]}))
    cluster.note(f"the definition is {definition}")

    wanted = set(model.hosts_in([place] if place else model.racks))
    fellows = {g.host for g in model.listed() if g.group == guest.group and model.separated(g)}
    possible = {h for h in wanted - model.off - fellows if not model.cordoned(h)}
    status = (0,) if wanted & model.hosts_for(guest) else (0, 1) if possible else (1,)
    if cluster.call("vm create", file, status=status).returncode:
        return
    cluster.logs.expect_boot(name)
    guest.host = cluster.logs.runs_on(name)
    require(guest.host in possible, f"{name} runs on {guest.host}, and not on one of {possible}")
    model.guests[name] = guest
    if cluster.chance(0.3):
        cluster.gangway("vm create", file)


def delete(cluster, guest=None):
    if not (guest := guest or cluster.pick(cluster.model.listed())):
        return
    if guest.is_domain:
        cluster.gangway("vm delete", guest.name, status=1)
        return
    change(cluster, "delete", "vm delete", guest.name)
    cluster.model.stop(guest)
    cluster.logs.note_killed(guest.name)


def export_image(cluster, guest=None):
    guests = [each for each in cluster.model.listed() if not each.is_domain]
    if not (guest := guest or cluster.pick(guests)):
        return
    holders = next(vm for vm in cluster.ask("vm list") if vm["name"] == guest.name)["image_hosts"]
    require(not holders or set(holders) - cluster.model.off, f"{guest.name}: holders are off")
    file = cluster.lab.folder / "image"
    cluster.gangway("vm export-image", guest.name, file, status=0 if guest.image else 2)
    if guest.image:
        found = hashlib.sha256(file.read_bytes()).hexdigest()
        require_equal(f"the image of {guest.name}", found, guest.image)
        file.unlink()


def prune(cluster, everything=False):
    guests = [guest for guest in cluster.model.listed() if not guest.is_domain]
    owners = sorted((guest for guest in guests if guest.image), key=lambda g: g.image_unix_ms)
    gaps = [n for n in range(1, len(owners)) if _gap_before(owners, n) > 20_000]
    if everything or not guests or cluster.chance(0.15):
        words, pruned = ["--all"], owners
    elif gaps and cluster.chance(0.7):
        first_kept = cluster.pick(gaps)
        limit = owners[first_kept].image_unix_ms[0] - _gap_before(owners, first_kept) * 3 / 4
        words, pruned = ["--older-than", f"{time.time() * 1000 - limit:.0f}ms"], owners[:first_kept]
    elif cluster.chance(0.3):
        words, pruned = ["--older-than", "24h"], []
    else:
        named = cluster.pick(guests)
        words, pruned = [named.name], [named] * bool(named.image)
    images = cluster.gangway("image prune", *words)["images"]
    require_equal("images pruned", images, len(pruned))
    for guest in pruned:
        guest.image = None


def _gap_before(owners, index):
    return owners[index].image_unix_ms[0] - max(g.image_unix_ms[1] for g in owners[:index])


def ask_the_impossible(cluster):
    """Each of these must be refused, and change nothing."""
    model = cluster.model
    host, rack = cluster.pick(model.powered()), cluster.pick(model.racks)
    cases = [
        (1, "host confirm-off", host),
        (1, "store accept", "0123456789abcdef"),
        (2, "cordon", rack, "r99"),
        (2, "uncordon", *sorted(model.cordons) * (not model.open_drains()), "r99"),
        (2, "drain", rack, "r99"),
        (2, "drain", rack, "--to", rack),
        (2, "drain", rack, "--cap", "1Mbps"),
        (2, "drains watch", "d-0000000000"),
        (2, "rack set-cap", host, "1Gbps"),
    ]
    for guest in cluster.random.sample(model.listed(), min(1, len(model.listed()))):
        # The repetition of a reboot succeeds for ten minutes, since its reply may have been lost.
        is_repetition = time.monotonic() < cluster.reboots.get(guest.name, -math.inf) + 660
        cases += [(1, "vm reboot", guest.name)] * (not is_repetition)
        cases += [(2, "image prune", guest.name, "nobody")]
        cases += [(2, "vm delete", guest.name, "nobody")] * (not guest.is_domain)
        cases += [(2, "vm label", "nobody", guest.name, "--group", "x")] * guest.is_domain
    for status, verb, *arguments in cluster.random.sample(cases, 3):
        cluster.gangway(verb, *arguments, status=status)


def accept_the_store(cluster):
    reply = cluster.gangway("store accept", cluster.ask("status")["store_id"])
    require_equal("hosts that disputed the store", reply["hosts"], [])


def read_events(cluster):
    """No event changes, and no restart is silent or made up."""
    events = {event["sequence"]: event for event in cluster.ask("events", "--limit", 10_000)}
    require(list(events) == sorted(events), "the events are out of order")
    require_equal("earlier events", {n: events.get(n) for n in cluster.events}, cluster.events)
    cluster.events = events
    restarts = [(e["kind"], e["subject"]) for e in events.values()]
    restarts = [each for each in restarts if each[0] in ("restored", "rebooted")]
    found, expected = Counter(restarts), Counter(cluster.model.restarts)
    require(not expected - found, f"no event tells of {expected - found}")
    extra = found - expected - Counter(cluster.model.restarts_in_vain)
    require(not extra, f"the events make up {extra}")


def read_lists(cluster):
    """As a person reads them, and as Prometheus does."""
    model = cluster.model
    expected = {
        "vm list": [guest.name for guest in model.listed()],
        "host list": model.hosts,
        "rack list": model.racks,
        "group list": model.groups,
        "status": model.cordons.keys() & model.racks,
        "drains list": [drain.id for drain in model.drains[-3:]],
        "events": [],
    }
    for verb, names in expected.items():
        text = cluster.call(verb, quiet=True).stdout
        require(all(name in text for name in names), f"{verb} lacks one of {names}: {text}")

    pages = [Api(cluster.lab, address=each) for each in api_addresses(cluster.lab)]
    for page in pages:
        eventually(lambda: require_equal("/readyz", page.status("GET /readyz"), 200))
    texts = [page.send("GET /metrics").body.decode() for page in pages]
    for text in texts:
        lint = subprocess.run(["promtool", "check", "metrics"], input=text.encode())
        require(not lint.returncode, "promtool rejects the metrics")
    lines = "".join(texts).splitlines()
    require_equal("coordinators", lines.count("gangway_coordinator 1"), 1)
    for host in model.hosts:
        labels = f'{{host="{host}",rack="{model.rack_of(host)}"}}'
        line = f"gangway_host_guests{labels} {len(model.listed([host]))}"
        require(line in lines, f"the metrics lack {line}")


def doctor(cluster):
    """Exit status 0 only if a drain would work."""
    model = cluster.model
    place = cluster.pick([*model.racks, *model.hosts])
    done = cluster.call("doctor", place, "--max-pause", "60s", "--json", status=(0, 3))
    problems = [each for each in done.reply["findings"] if each["severity"] == "PROBLEM"]
    require_equal("doctor's status", done.returncode, 3 * bool(problems))
    require_equal("hosts examined", sorted(h["name"] for h in done.reply["hosts"]), model.powered())
    leaving = model.listed([place])
    is_off = bool(model.off.intersection(model.hosts_in([place])))
    if is_off or any(not model.hosts_for(guest, [place], last_resort=True) for guest in leaving):
        require(problems, f"doctor sees nothing wrong with a drain of {place}")
    elif model.destinations([place]) and all(model.cordoned(host) for host in model.off):
        doubtful = any(model.separated(guest) or guest.may_be_refused for guest in leaving)
        doubtful |= bool(model.being_drained().intersection(model.hosts_in([place])))
        require(doubtful or not problems, f"doctor finds {json.dumps(problems)}")


def trial(cluster):
    model = cluster.model
    if model.open_drains():
        cluster.gangway("doctor", "--trial", status=1)
    elif len(hosts := sorted(model.destinations())) > 1:
        named = cluster.random.sample(hosts, 2) if cluster.chance(0.7) else []
        reply = change(cluster, "trial", "doctor", "--trial", *named)
        require(reply["passed"] and reply["removed"], f"the trial: {reply}")


def rotate_certificate(cluster):
    """Daemons load new files within seconds, and need no restart."""
    name = cluster.pick([*cluster.model.powered(), *cluster.control_hosts])
    log = cluster.layout.host(name).log
    before = log.read_text().count("loaded the new")
    cluster.note(f"issuing a new certificate for {name}")
    if name in cluster.control_hosts:
        issue(cluster.lab, "control", f"{name}={cluster.lab.hosts()[name]['address']}")
    else:
        issue(cluster.lab, "host", name, "--rack", cluster.model.rack_of(name))
    eventually(lambda: require(log.read_text().count("loaded the new") > before, "not loaded"))
    _revoke(cluster, "--superseded", name)


def _revoke(cluster, *arguments):
    """That closes the connections which were made with the certificate."""
    hosts = [*cluster.model.powered(), *cluster.control_hosts]
    loads = lambda: [cluster.layout.host(h).log.read_text().count("revoked now") for h in hosts]
    before = loads()
    cluster.gangway("certs revoke", cluster.layout.certificates, *arguments)
    eventually(lambda: require(all(map(operator.gt, loads(), before)), "the list is not loaded"))
    cluster.recovering = True


def admit_and_revoke_a_viewer(cluster):
    name = issue(cluster.lab, "viewer", f"viewer-{cluster.random.getrandbits(24)}")
    config = cluster.lab.folder / "viewer.toml"
    config.write_text(cluster.layout.client_config.read_text().replace("/lab.", f"/{name}."))
    cluster.call("vm list", config=config)
    cluster.call("cordon", "r01", status=[1], config=config)
    _revoke(cluster, name)
    eventually(lambda: cluster.call("status", status=[1], quiet=True, config=config))


WEIGHTS = {
    cordon: 2,
    uncordon: 6,
    set_rack_cap: 2,
    set_group: 4,
    delete_group: 1,
    label: 5,
    create: 5,
    delete: 3,
    export_image: 4,
    prune: 3,
    ask_the_impossible: 3,
    accept_the_store: 0.5,
    read_events: 1,
    read_lists: 1,
    doctor: 3,
    trial: 0.5,
    rotate_certificate: 0.7,
    admit_and_revoke_a_viewer: 0.4,
}
