"""What happens in one round of a campaign, drawn from the seed."""

from dataclasses import dataclass, field

from .record import DISK_FAULTS

CONTROL_HOSTS = ("control-1", "control-2", "control-3")
FAULTS = ("kill", "pause", "partition", "one-way", "power-loss") * 2 + ("disk-full", *DISK_FAULTS)
HOST_ROLES = ("source", "destination", "holder", "dedup-server", "rack-lead")
CONTROL_ROLES = ("coordinator", "store-leader", "store-quorum")


@dataclass
class Kind:
    """A kind of campaign. Its cluster is clusters/NAME.toml, unless it names another."""

    name: str
    rounds: int
    mbps: int  # the cluster's cap. No drain's is lower, so recovery never raises the cap
    patience: int  # seconds, for a drain to end
    tight_pauses: tuple = ()  # in milliseconds. With any, its rounds are hardened
    aimed: bool = False  # its rounds are those of aims.py
    cluster: str = ""
    group_pauses: tuple = ()  # (group, milliseconds). Each group has one guest

    @property
    def caps(self):
        return [f"{self.mbps * halves // 2}Mbps" for halves in (2, 3, 4)]


KINDS = {
    "small": Kind("small", rounds=8, mbps=30, patience=150),
    "heavy": Kind("heavy", rounds=6, mbps=60, patience=300, tight_pauses=(120, 200, 300)),
    "real": Kind("real", rounds=4, mbps=80, patience=300, tight_pauses=(1200, 1500)),
    "leaders": Kind("leaders", 6, 80, 300, (2000,), aimed=True, cluster="sharing"),
    "holders": Kind("holders", 6, 80, 300, (2000,), aimed=True, cluster="sharing"),
    "slow": Kind("slow", 6, 80, 300, (2000,), aimed=True, cluster="sharing"),
    "writers": Kind("writers", 6, 300, 400, (400, 600), aimed=True),
    "large": Kind("large", 4, 400, 400, (1900,), aimed=True),
    "starts": Kind("starts", 4, 80, 300, (1500,), aimed=True, cluster="real"),
    "commits": Kind("commits", 6, 60, 300, (2000,), aimed=True, cluster="evidence"),
    "real-commits": Kind("real-commits", 4, 80, 300, (1500,), aimed=True, cluster="real"),
    "unread": Kind(
        "unread", 6, 60, 300, (2000,), True, "evidence", (("strict", 700), ("patient", 6000))
    ),
}


@dataclass
class Strike:
    when: float | str  # seconds into the round, or a moment such as "paused"
    do: str  # or "", for none but the late pauses
    target: str
    seconds: float
    guest: str = ""  # in whose move the moment is
    late: tuple = ()  # first, that guest takes so many seconds to answer each of its pauses
    limit: tuple = ()  # the option that says how slow the target is


@dataclass
class Round:
    drains: list = field(default_factory=list)  # (delay, places, options)
    steering: list = field(default_factory=list)  # (delay, action, argument), in order
    strikes: list = field(default_factory=list)
    blackout: bool = False  # afterwards, every host loses power
    restore: bool = False  # afterwards, the rack with the most guests does


def draw(random, kind, racks, vms, calm):
    """`racks` is {rack: hosts}, and `vms` the guests as listed. A calm round has no fault."""
    plan = Round()
    first, second, spare = sorted(
        racks, key=lambda rack: -sum(vm["rack"] == rack for vm in vms) - 4 * random.random()
    )
    shapes = [
        [[first]],
        [[first, second]],
        [[first], [second]],
        [[first], [first]],
        [[first], [random.choice(racks[second])]],
        [[random.choice(racks[first])], [first]],
    ]
    for number, places in enumerate(random.choice(shapes)):
        options = ["--cap", random.choice(kind.caps), "--max-pause", "2s"]
        options += ["--to", spare] if random.random() < 0.3 else []
        options += ["--compress", "off"] if random.random() < 0.1 else []
        plan.drains.append((number * random.uniform(0, 3), places, options))

    actions = [
        ("pause", random.uniform(0.2, 3)),
        ("set-cap", random.choice(kind.caps)),
        ("rack-cap", random.choice(sorted(racks))),
        ("cancel", None),
    ]
    for action in random.sample(actions, random.choice((1, 2) if calm else (0, 1, 1, 2))):
        plan.steering.append((random.uniform(0.5, 4), *action))
    if calm:
        return plan

    leaving = [vm["name"] for vm in vms if vm["rack"] == first and vm["name"][:5] != "extra"]
    for _ in range(random.randint(2, 5)):
        # Losing two disks before the first is replaced is beyond what is promised.
        spent = any(strike.do in DISK_FAULTS for strike in plan.strikes)
        do = random.choice([do for do in FAULTS if not (spent and do in DISK_FAULTS)])
        targets = [*HOST_ROLES, random.choice(racks[first]), random.choice(racks[spare])]
        if do in ("wipe", "stale-disk"):
            targets += CONTROL_ROLES[:2]
        elif do not in ("corrupt", "disk-full"):
            targets += [*CONTROL_ROLES, random.choice(sorted(racks))]
        strike = Strike(random.uniform(0.3, 9), do, random.choice(targets), random.uniform(0.3, 7))
        if leaving and random.random() < 0.35:
            strike.when = random.choice(("paused", "committed"))
            strike.guest = leaving.pop(random.randrange(len(leaving)))
            if strike.target not in CONTROL_ROLES:
                strike.target = random.choice(("source", "destination"))
        plan.strikes.append(strike)
    plan.blackout = random.random() < 0.3
    return plan


def harden(random, kind, racks, vms, plan, calm):
    """Adds tight and late pauses, the loss of a destination rack, and off-rack replicas."""
    places = [place for _, its, _ in plan.drains for place in its]
    first = next(place for place in places if place in racks)
    spare = next(r for r in sorted(racks) if not {r, *racks[r]} & set(places))
    theme = random.choice(("rack", "rack alone", "off_rack", "refusal", "as drawn"))
    if theme == "off_rack" and any(vm["image_hosts"] for vm in vms):
        plan.drains = [(0, random.sample(racks[first], 2), plan.drains[0][2])]
    pause = random.choice(kind.tight_pauses)
    for _, _, options in plan.drains:
        options[options.index("--max-pause") + 1] = f"{pause}ms"
    # These drains are longer, and most must be let reach their pauses.
    for strike in plan.strikes:
        if not strike.guest:
            strike.when *= 1.5
    plan.steering = [
        (2 * delay, action, argument)
        for delay, action, argument in plan.steering
        if action != "cancel" or random.random() < 0.4
    ]
    if theme == "rack alone":
        plan.strikes = []
    if theme.startswith("rack") and not calm:
        for _, _, options in plan.drains:
            options += [] if "--to" in options else ["--to", spare]
        plan.strikes.append(
            Strike(random.uniform(2, 8), "power-loss", spare, random.uniform(0.3, 7))
        )

    def late(times):
        return tuple(pause / 1000 + random.uniform(0, 0.3) for _ in range(times))

    for strike in plan.strikes:
        strike.late = late(random.randrange(3)) if strike.guest else ()
    taken = {strike.guest for strike in plan.strikes}
    large = [vm["name"] for vm in vms if vm["memory_bytes"] > 16 << 20 and vm["name"] not in taken]
    for number, guest in enumerate(random.sample(large, min(2, len(large)))):
        times = 40 if theme == "refusal" and not number else random.randint(1, 4)
        plan.strikes.append(Strike("paused", "", "", 0, guest, late(times)))
    plan.restore = not plan.blackout and random.random() < 0.7
