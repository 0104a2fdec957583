"""`gangway drain --cpu`, by the kernel's count of each daemon's time."""

import time
from pathlib import Path

from gangway_lab.breakpoints import Breakpoints
from gangway_lab.processes import cpu_seconds
from harness import needs_root, scenario, vms, wait_for

pytestmark = needs_root

CORES = 0.25
SLACK = 1.05  # the kernel brings a running thread's time up to date only at each tick


def test_the_limit_holds_in_each_second(lab):
    """The destinations have no guests, so nothing is hashed there in the background."""
    guests = vms(count=6, memory="256MiB", zero=0, pools={}, dirty="0kB/s")
    lab.up(scenario(guests, hosts=(2, 2), host_memory="1GiB", cap="400Mbps"))
    pids = {name: it["pid"] for name, it in lab.hosts().items() if it["rack"] == "r02"}
    logs = list(lab.layout.guests.glob("*.jsonl"))
    rows = {name: [] for name in pids}
    lab.gangway("drain", "r01", "--cpu", CORES, "--max-pause", "60s", "--detach")
    end = time.monotonic() + 20
    while time.monotonic() < end:
        row = {n: (time.monotonic(), cpu_seconds(p), time.monotonic()) for n, p in pids.items()}
        if any('"pause"' in log.read_text() for log in logs):
            break
        for name in pids:
            rows[name].append(row[name])
        time.sleep(0.01)
    used = []
    for each in rows.values():
        assert each[-1][2] - each[0][0] > 5, "a guest paused too soon"
        for n, (begin, before, _) in enumerate(each):
            if last := next((row for row in each[n:] if row[2] - begin >= 1), None):
                used.append((last[1] - before) / (last[2] - begin))
    print(f"the worst second had {max(used):.3f} cores")
    assert CORES / 2 < max(used) <= CORES * SLACK


def quota_of(pid):
    """The cores that a group of gangwayd's allows it: None if any, and False in no such group."""
    for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "/gangwayd-" in path:
            file = "cpu.cfs_quota_us" if controllers else "cpu.max"
            quota = Path(f"/sys/fs/cgroup/{controllers}{path}", file).read_text().split()[0]
            return None if quota in ("max", "-1") else int(quota) / 10_000
    return False


def test_the_kernels_limit_spares_pauses_and_guests_and_ends_with_the_drain(lab):
    lab.up(scenario(vms(count=1, zero=0, pools={}), hosts=(1, 2)))
    source, *others = (it["pid"] for _, it in sorted(lab.hosts().items()) if it["rack"])
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("web-0001", "paused", None)
    drain = lab.start_drain("r01", "--cpu", "1", "--cap", "4Mbps")
    wait_for(lambda: all(quota_of(pid) == 0.9 for pid in (source, *others)))
    lab.gangway("drains", "set-cap", "80Mbps")
    wait_for(lambda: breakpoints.caught_on("web-0001", "paused"))
    wait_for(lambda: quota_of(source) is None)
    for pid in others:  # one of them has started the guest's new instance
        (path,) = (x for x in Path(f"/proc/{pid}/cgroup").read_text().split() if "/gangwayd-" in x)
        _, controllers, path = path.split(":")
        threads = Path(f"/sys/fs/cgroup/{controllers}{path}")
        threads /= "tasks" if controllers else "cgroup.threads"
        is_own = lambda thread: Path(f"/proc/{pid}/task", thread).exists()
        wait_for(lambda: all(map(is_own, threads.read_text().split())))
    breakpoints.release("web-0001", "paused", None)
    assert drain.wait(300) == 0
    groups = lambda pid: Path(f"/proc/{pid}/cgroup").read_text()
    wait_for(lambda: not any("/gangwayd-" in groups(pid) for pid in (source, *others)))
