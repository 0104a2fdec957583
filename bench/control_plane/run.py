#!/usr/bin/python3
"""Measures the real coordinator and store against simulated racks (docs/scaling.md).

    cmake --build build --target all bench-simulated-racks
    bench/control_plane/run.py [--racks 400] [--pods 1] [--cap 200Gbps]

Three control hosts run as they would in production, on loopback. Each rack has 32 hosts with 20
domains of 8 GiB each, and 1% of the hosts that stay are silent.
No page moves, so the cap only sets the pace: 200Gbps makes the moves come
eight times as fast as they would at 25Gbps.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

BIN = Path(os.environ.get("GANGWAY_BIN", Path(__file__).parents[2] / "build/bin"))
CONTROL = {f"control-{i}": i for i in (1, 2, 3)}
STEPS = ["idle", "one", "many", "failover"]


def tls(name):
    return (
        f'[tls]\nauthority = "certs/ca.pem"\n'
        f'certificate = "certs/{name}.pem"\nkey = "certs/{name}.key"\n'
    )


def usage(pid):
    """A process's CPU seconds and resident MiB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20


class Cluster:
    def __init__(self, root, stack):
        self.root, self.stack = root, stack
        self.ip = "127.%d.%d.%d" % tuple(random.randint(1, 250) for _ in range(3))
        self.messages = stack.enter_context(open(root / "gangway.log", "a"))
        self.configure()
        self.supervisors = {name: self.start_daemon(name, "store") for name in CONTROL}
        self.daemons = {name: self.start_daemon(name) for name in CONTROL}

    def configure(self):
        ip = self.ip
        self.gangway("certs", "init", "certs")
        self.gangway("certs", "issue", "certs", "--role", "admin", "admin")
        self.gangway(
            "certs", "issue", "certs", "--role", "control", *[f"{c}={ip}" for c in CONTROL]
        )
        members = ", ".join(f'{name} = "{ip}:{7300 + 10 * i}"' for name, i in CONTROL.items())
        for name, i in CONTROL.items():
            (self.root / f"{name}.toml").write_text(
                f'name = "{name}"\naddress = "{ip}:{7420 + i}"\ndata_dir = "{name}"\n'
                f'rack = "outside"\n{tls(name)}'
                f'[control]\napi = "{ip}:{7440 + i}"\ndefault_cap = "25Gbps"\n'
                f"[store]\nmembers = {{ {members} }}\n"
            )
        apis = json.dumps([f"{ip}:{7440 + i}" for i in CONTROL.values()])
        (self.root / "client.toml").write_text(f"api = {apis}\n{tls('admin')}")

    def start(self, log, *command, **options):
        with open(self.root / f"{log}.log", "a") as errors:
            process = subprocess.Popen(
                command, cwd=self.root, stderr=errors, start_new_session=True, text=True, **options
            )
        self.stack.callback(self.kill, process)
        return process

    def start_daemon(self, name, *role):
        log = "-".join([name, *role])
        return self.start(log, BIN / "gangwayd", *role, "--config", f"{name}.toml")

    def start_racks(self, count, pods=1):
        command = [BIN / "bench-simulated-racks", "certs", self.ip, str(count), str(pods)]
        self.racks = self.start("racks", *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if self.racks.stdout.readline() != "ready\n":
            raise SystemExit((self.root / "racks.log").read_text())
        self.wait_until_listed(32 * count)

    @staticmethod
    def kill(process):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def gangway(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def run(self, *arguments):
        return subprocess.run(
            [BIN / "gangway", *arguments],
            cwd=self.root,
            env={**os.environ, "GANGWAY_CONFIG": "client.toml"},
            stdout=subprocess.PIPE,
            stderr=self.messages,
            check=True,
        )

    def wait_until_listed(self, hosts):
        """Waits until the coordinator knows the domains of all hosts that are not silent."""
        while True:
            known = self.gangway("status").get("hosts", [])
            listed = [host["guests"] > 0 or host["cordoned"] for host in known if host["live"]]
            if len(listed) >= 0.99 * hosts - 1 and all(listed):
                return
            time.sleep(0.5)

    def roles(self):
        """The process ids of the coordinator, the other control hosts, and the store."""
        leader = self.gangway("status")["coordinator"]
        tasks = [Path(f"/proc/{supervisor.pid}/task") for supervisor in self.supervisors.values()]
        children = [file.read_text() for task in tasks for file in task.glob("*/children")]
        return {
            "coordinator": [self.daemons[leader].pid],
            "standby": [daemon.pid for name, daemon in self.daemons.items() if name != leader],
            "etcd": [int(pid) for pid in " ".join(children).split()],
        }

    @contextlib.contextmanager
    def measuring(self, title):
        """Prints the time that the block takes, and the load on the busiest of each role."""
        roles = self.roles()
        before = {pid: usage(pid)[0] for pids in roles.values() for pid in pids}
        start = time.monotonic()
        yield
        seconds = time.monotonic() - start
        loads = []
        for role, pids in roles.items():
            cpu = max(usage(pid)[0] - before[pid] for pid in pids) / seconds
            loads.append(f"{role} {cpu:.1%} of a core, {max(usage(p)[1] for p in pids):.0f} MiB")
        print(f"{title}: {seconds:.2f} s; {'; '.join(loads)}")
        print(file=self.racks.stdin, flush=True)
        stores = [file.stat().st_blocks / 2048 for file in self.root.glob("*/**/snap/db")]
        print(f"  {self.racks.stdout.readline().strip()}; store {max(stores):.1f} MiB", flush=True)

    def timed(self, *arguments):
        start = time.monotonic()
        return self.gangway(*arguments), time.monotonic() - start


def drain(cluster, groups, cap):
    """Plans a drain of each group of racks, all at once, and then carries them out."""

    def for_all(*words):
        with concurrent.futures.ThreadPoolExecutor(len(groups)) as threads:
            give = lambda racks: cluster.timed("drain", *racks, "--cap", cap, *words)
            return list(threads.map(give, groups))

    cluster.gangway("cordon", *sum(groups, []))  # so that no drain fills the racks of another
    size = f"{len(groups)} x {len(groups[0])} racks"
    with cluster.measuring(f"plan {size}"):
        plans = for_all("--dry-run")
    with cluster.measuring(f"drain {size}"):
        drains = for_all()
    for (plan, planning), (done, seconds) in zip(plans, drains):
        done = done.get("drain", done)
        print(
            f"  planned in {planning:.2f} s for {plan['seconds']:.1f} s; took {seconds:.1f} s:"
            f" {done['moves']['committed']} committed and {done['moves']['aborted']} aborted,"
            f" into {sum(int(uplink['bytes_in']) > 0 for uplink in done['uplinks'])} racks"
        )


def fail_over(cluster, racks, cap, hosts):
    start = time.monotonic()
    name = cluster.gangway("drain", *racks, "--cap", cap, "--detach")["id"]
    time.sleep(10)
    leader = cluster.gangway("status")["coordinator"]
    cluster.kill(cluster.daemons[leader])
    killed = time.monotonic()
    cluster.wait_until_listed(hosts)
    print(
        f"failover: all domains known to a new coordinator after {time.monotonic() - killed:.2f} s"
    )
    cluster.gangway("drains", "watch", name)
    moves = cluster.gangway("drains", "report", name)["moves"]
    opened = sorted(int(move["opened_unix_ms"]) / 1000 for move in moves)
    gap = max(later - earlier for earlier, later in zip(opened, opened[1:]))
    print(f"failover: no move was opened for {gap:.2f} s")
    print(f"drain {len(racks)} racks with that failover: {time.monotonic() - start:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--racks", type=int, default=400, help="at least 40 (default: 400)")
    parser.add_argument("--pods", type=int, default=1, help="groups of racks that share storage")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--cap", default="200Gbps")
    parser.add_argument("--dir", type=Path, help="keep the logs and the store here")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    hosts = 32 * options.racks
    racks = [f"r{i:03}" for i in range(1, options.racks + 1)]
    with contextlib.ExitStack() as stack:
        root = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        root.mkdir(exist_ok=True)
        cluster = Cluster(root, stack)
        with cluster.measuring(f"register {hosts} hosts with {20 * hosts} domains"):
            cluster.start_racks(options.racks, options.pods)
        if "idle" in options.steps:
            with cluster.measuring("idle"):
                time.sleep(10)
        pairs = [racks[i : i + 2] for i in range(0, options.racks // 10 - 1, 2)]
        if "one" in options.steps:
            drain(cluster, pairs[:1], options.cap)
        if "many" in options.steps and pairs[2:]:
            drain(cluster, pairs[2:12], options.cap)
        if "failover" in options.steps:
            fail_over(cluster, pairs[1], options.cap, hosts)


if __name__ == "__main__":
    main()
