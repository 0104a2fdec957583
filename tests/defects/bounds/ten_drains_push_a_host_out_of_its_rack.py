"""Ten hosts are drained at once, into a rack whose host already runs 8 GiB of guests. Nothing fails,
and every setting has its default. Each drain makes that daemon build one more index of all those
guests' pages. It passes its daemon_memory, cuts its peers off, and leaves its rack.

control: the ten hosts are drained one after the other.
"""

# Slow: it needs 13 GiB of memory.

from full_host import DEFAULT_DAEMON_MIB, FULL, set_up
from limits_lab import CONTROL, run, soon, subprocess


def case(site):
    hosts = set_up(site, sources=10, guests_each=2, with_neighbour=False)
    # The guests that leave are tiny. So that the drains overlap, as real ones do, each move takes
    # some seconds, and one guest of each host waits for its turn in a group.
    assert site.gangway("group", "set", "db", "--max-moving", "1")[0] == 0
    assert site.gangway("vm", "label", *(f"{host}-0" for host in hosts), "--group", "db")[0] == 0
    if not CONTROL:
        site.delay_arrivals(FULL, seconds=3)
    commands, most, times_silent = [], 0, 0

    def has_left():
        nonlocal most, times_silent
        most = max(most, site.private_mib(FULL))
        times_silent += FULL not in site.live()
        return times_silent >= 3 and most > 0.95 * DEFAULT_DAEMON_MIB

    have_ended = lambda: all(each.poll() is not None for each in commands)
    try:
        for host in hosts:
            command = site.command("drain", host, "--to", "r02", "--max-pause", "30s")
            commands.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            if CONTROL:
                soon(lambda: has_left() or have_ended(), 30)
        soon(lambda: has_left() or have_ended(), 90)
        if has_left():
            aborts = lambda: sum(each["moves"]["aborted"] for each in site.ask("drains", "list"))
            return True, (
                f"with no fault, ten drains took the daemon of {FULL} to {most} MiB, and it left "
                f"its rack; {soon(aborts, 10) or 0} moves were aborted"
            )
        assert have_ended(), f"the drains have not ended; the daemon had up to {most} MiB"
        statuses = [each.returncode for each in commands]  # to refuse a drain is right too
        return False, f"{FULL} stayed in its rack, with at most {most} MiB; exits: {statuses}"
    finally:
        for each in commands:
            each.kill()


run(case)
