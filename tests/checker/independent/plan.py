"""What happens in one round of a campaign, drawn from the seed."""

from dataclasses import dataclass, field

from .record import DISK_FAULTS

DEFAULT_CAP = 30e6  # cluster.toml's. No drain's is lower, so recovery never raises the cap
CAPS = ("30Mbps", "45Mbps", "60Mbps")
CONTROL_HOSTS = ("control-1", "control-2", "control-3")
FAULTS = ("kill", "pause", "partition", "one-way", "power-loss") * 2 + ("disk-full", *DISK_FAULTS)
HOST_ROLES = ("source", "destination", "holder", "dedup-server", "rack-lead")
CONTROL_ROLES = ("coordinator", "store-leader", "store-quorum")


@dataclass
class Strike:
    when: float | str  # seconds into the round, or "paused" or "committed"
    do: str
    target: str
    seconds: float
    guest: str = ""  # in whose move the moment is


@dataclass
class Round:
    drains: list = field(default_factory=list)  # (delay, places, options)
    steering: list = field(default_factory=list)  # (delay, action, argument), in order
    strikes: list = field(default_factory=list)
    blackout: bool = False  # afterwards, every host loses power


def draw(random, racks, vms, calm):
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
        options = ["--cap", random.choice(CAPS), "--max-pause", "2s"]
        options += ["--to", spare] if random.random() < 0.3 else []
        options += ["--compress", "off"] if random.random() < 0.1 else []
        plan.drains.append((number * random.uniform(0, 3), places, options))

    actions = [
        ("pause", random.uniform(0.2, 3)),
        ("set-cap", random.choice(CAPS)),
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
