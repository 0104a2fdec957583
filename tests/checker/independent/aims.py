"""Rounds whose faults are aimed at one part of a move. Each function fills in a Round."""

from .plan import CONTROL_ROLES, Round, Strike
from .record import DISK_FAULTS

SILENCES = ("pause", "pause", "partition", "one-way")
LOSSES = ("kill", "power-loss", *SILENCES)
ORDERS = ("cancel", "suspend", "set-cap")
LIMITS = {
    "slow-link": ("--rate", "8Mbps"),
    "slow-disk": ("--rate", "1MB/s"),
    "slow-cpu": ("--cores", "0.05"),
}


def draw(random, kind, racks, vms, calm):
    """The fullest rack is drained into one other, and at times the third is too, at the same cap."""
    source, third, destination = sorted(
        racks, key=lambda rack: -sum(vm["rack"] == rack for vm in vms) - random.random()
    )
    options = ["--cap", random.choice(kind.caps), "--to", destination]
    options += ["--max-pause", f"{random.choice(kind.tight_pauses)}ms"]
    plan = Round(drains=[(0, [source], options)])
    if random.random() < 0.5:
        plan.drains.append((random.uniform(0, 3), [third], options))
    leaving = [vm for vm in vms if vm["rack"] == source and vm["memory_bytes"] > 16 << 20]
    guests = random.sample([vm["name"] for vm in leaving], len(leaving))
    plan.restore = random.random() < 0.5
    AIMS[kind.name.removeprefix("real-")](random, kind, plan, guests, source, destination)
    if calm:
        plan.strikes = [s for s in plan.strikes if s.limit or s.do in ("", *ORDERS[1:])]
    return plan


def leaders(random, kind, plan, guests, source, destination):
    """Leaders fall silent while the uplink is full: for less than an election takes, and for more."""
    at = random.uniform(2, 4)
    for _ in range(random.randint(2, 4)):
        seconds = random.choice((random.uniform(0.5, 2.5), random.uniform(2.5, 10)))
        for rack in random.choice(([source], [destination], [source, destination])):
            plan.strikes.append(Strike(at, random.choice(SILENCES), f"lead of {rack}", seconds))
        at += random.uniform(0.5, 1.5) * seconds + random.uniform(0, 4)
    if random.random() < 0.3:
        plan.strikes.append(Strike(random.uniform(2, at), "pause", "coordinator", 4))
    if random.random() < 0.4:
        plan.steering.append((random.uniform(0.5, at), "set-cap", random.choice(kind.caps)))


def holders(random, kind, plan, guests, source, destination):
    """The holder stays away while later guests need its pages, and at times its successor goes too."""
    at = random.uniform(1, 6)
    do = random.choice(("wipe", "stale-disk", "power-loss", *LOSSES))
    plan.strikes.append(Strike(at, do, "holder", random.uniform(8, 25)))
    if random.random() < 0.7:
        second = random.choice(("holder", "destination", "source"))
        at += random.choice((0.2, random.uniform(2, 8)))
        plan.strikes.append(Strike(at, random.choice(LOSSES), second, random.uniform(1, 8)))
    if random.random() < 0.4:
        plan.steering.append((random.uniform(1, at + 3), "pause", random.uniform(0.2, 3)))


def slow(random, kind, plan, guests, source, destination):
    """Hosts are slow, so that moves and roles go to others. In half of the rounds some fail too."""
    roles = ("destination", "holder", "dedup-server", f"lead of {destination}")
    targets = [random.choice(roles), random.choice((*roles, "source"))]
    for target, do in zip(targets, random.sample(sorted(LIMITS), 2)):
        when, seconds = random.uniform(0.5, 6), random.uniform(15, 40)
        plan.strikes.append(Strike(when, do, target, seconds, limit=LIMITS[do]))
    for _ in range(random.choice((0, 0, 1, 3))):
        target = random.choice((*roles, "source", "coordinator"))
        when, seconds = random.uniform(6, 20), random.uniform(0.5, 8)
        plan.strikes.append(Strike(when, random.choice(LOSSES), target, seconds))
    if random.random() < 0.4:
        plan.steering.append((random.uniform(4, 15), "pause", random.uniform(0.2, 3)))


def trouble(random, when, guest, late=()):
    do = random.choice((*ORDERS, *LOSSES, "copy-dies"))
    target = random.choice(("source", "destination") * 2 + ("rack-lead", *CONTROL_ROLES[:2]))
    return Strike(when, do, target, random.uniform(0.3, 6), guest, late)


def writers(random, kind, plan, guests, source, destination):
    """Faults and orders come while a guest is being throttled, or has just paused."""
    for guest in guests[:5]:
        plan.strikes.append(trouble(random, "slowed" if "fresh" in guest else "paused", guest))


def large(random, kind, plan, guests, source, destination):
    """Pauses are cancelled, and then trouble comes before the next, or in it."""
    for guest in guests:
        late = tuple(kind.tight_pauses[-1] / 1000 + 0.2 for _ in range(random.randint(1, 4)))
        if random.random() < 0.35:
            plan.strikes.append(Strike("paused", "", "", 0, guest, late))
        else:
            when = random.choice(("running", "running", "paused", "committed"))
            plan.strikes.append(trouble(random, when, guest, late))


def starts(random, kind, plan, guests, source, destination):
    """The destination's QEMU fails to start, or dies before the move is decided."""
    for guest in guests:
        when = random.choice(("copied", "copied", "paused"))
        plan.strikes.append(Strike(when, "copy-dies", "destination", 0, guest))
    if random.random() < 0.8:
        plan.strikes.append(Strike(0, "no-start", destination, random.uniform(3, 20)))
    if random.random() < 0.4:
        plan.steering.append((random.uniform(1, 8), "set-cap", random.choice(kind.caps)))


def commits(random, kind, plan, guests, source, destination):
    """Faults and orders come after a guest has resumed: before its commit, or just after it."""
    if random.random() < 0.6:
        plan.strikes.append(Strike(0, "slow-disk", destination, random.uniform(10, 30)))
    for guest in guests[: random.randint(2, 4)]:
        do = random.choice(("power-loss",) * 5 + (*LOSSES, "disk-full", "cancel", "prune"))
        ends = random.sample(("source", "destination"), random.choice((1, 1, 2)))
        others = [destination] if do == "disk-full" else [destination, source, *CONTROL_ROLES]
        targets = ends + random.sample(others, random.randrange(2))
        when = random.choice(("resumed", "resumed", "arrived", "listed as committed"))
        plan.strikes.append(Strike(when, do, "+".join(targets), random.uniform(0.3, 12), guest))
    if guests[4:] and random.random() < 0.4:
        do, when = random.choice(DISK_FAULTS), random.choice(("resumed", "listed as committed"))
        plan.strikes.append(Strike(when, do, "destination", random.uniform(0.3, 4), guests[4]))
    plan.blackout = not plan.restore and random.random() < 0.5


def unread(random, kind, plan, guests, source, destination):
    """Pauses that read little or all, with few cores, late answers and groups' own limits."""
    options = plan.drains[0][2]  # the drains share this list
    options += ["--verify", random.choice(("auto", "auto", "full"))]
    options += ["--cpu", random.choice(("0.3", "1"))] if random.random() < 0.5 else []
    plan.steering.append((random.uniform(1, 6), "set-cpu", random.choice(("0.2", "2"))))
    # One is late for its group's limit but not for the drain's, and the other the reverse.
    plan.strikes.append(Strike("paused", "", "", 0, "strict-1", (1.1,) * random.randint(1, 2)))
    plan.strikes.append(Strike("paused", "", "", 0, "patient-1", (2.3,) * 40))
    for guest in guests[:4]:
        when = random.choice(("running", "copied", "paused", "committed", "resumed"))
        plan.strikes.append(trouble(random, when, guest, (2.2,) * random.randrange(3)))
    if random.random() < 0.4:
        slow = random.choice((source, destination, "store-leader"))
        plan.strikes.append(Strike(random.uniform(0, 5), "slow-disk", slow, random.uniform(3, 15)))


AIMS = {
    aim.__name__: aim for aim in (leaders, holders, slow, writers, large, starts, commits, unread)
}
