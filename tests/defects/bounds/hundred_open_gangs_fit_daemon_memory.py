"""A hundred hosts are staged, each by itself, into a rack whose host already runs 8 GiB of guests.
Its daemon must stay within its default daemon_memory, and so in its rack. It must give the memory
back when the stagings are cancelled.

control: there are two stagings.
"""

# Slow: it starts 100 daemons, and needs 16 GiB of memory.
# Cores: 4

from concurrent.futures import ThreadPoolExecutor

from full_host import DEFAULT_DAEMON_MIB, FULL, set_up
from limits_lab import CONTROL, rack, run, say, soon

OPEN = 2 if CONTROL else 100


def case(site):
    small = {"name": "small", "rack": "r03", "count": OPEN, "memory": "1MiB"}
    others = [rack("r03", OPEN, "64MiB", libvirt=False)]
    set_up(site, sources=1, guests_each=0, with_neighbour=True, racks=others, families=[small])
    hosts = sorted({vm["host"] for name, vm in site.vms().items() if name.startswith("small")})
    assert len(hosts) == OPEN, hosts
    at_rest = most = site.private_mib(FULL)

    def stage(host):
        nonlocal most
        if most > DEFAULT_DAEMON_MIB:
            return None
        status = site.gangway("stage", host, "--to", FULL, timeout=60)[0]
        most = max(most, site.private_mib(FULL))
        return status

    assert stage(hosts[0]) == 0
    say(f"with one staging it has {most} MiB")
    with ThreadPoolExecutor(10) as pool:
        statuses = list(pool.map(stage, hosts[1:]))
    if most > DEFAULT_DAEMON_MIB or "daemon_memory" in site.log(FULL):
        return True, f"the stagings took the daemon of {FULL} to {most} MiB"
    assert set(statuses) == {0}, statuses
    say(f"with {OPEN} it has had up to {most} MiB")

    stagings = site.ask("drains", "list")
    assert len(stagings) == OPEN
    for staging in stagings:
        assert site.gangway("drains", "cancel", staging["id"])[0] == 0
    if not soon(lambda: site.private_mib(FULL) < (at_rest + most) / 2, 60):
        return True, f"after the stagings, the daemon keeps {site.private_mib(FULL)} MiB"
    return FULL not in site.live(), f"with {OPEN} stagings, {FULL} had at most {most} MiB"


run(case)
