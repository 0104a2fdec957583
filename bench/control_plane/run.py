#!/usr/bin/python3
"""Measures the real coordinator and store against simulated racks (docs/scaling.md).

    cmake --build build --target all bench-simulated-racks
    bench/control_plane/run.py [--racks 400] [--cap 200Gbps]

Three control hosts run as they would in production, on loopback. Each rack has 32 hosts with 20
guests of 8 GiB each. No page moves, so the cap only sets the pace: 200Gbps makes the moves come
eight times as fast as they would at 25Gbps.
"""

import argparse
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

    @staticmethod
    def kill(process):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def gangway(self, *arguments):
        done = subprocess.run(
            [BIN / "gangway", *arguments, "--json"],
            cwd=self.root,
            env={**os.environ, "GANGWAY_CONFIG": "client.toml"},
            stdout=subprocess.PIPE,
            check=True,
        )
        return json.loads(done.stdout)

    def wait_until_live(self, hosts):
        while True:
            status = self.gangway("status")
            if sum(host["live"] for host in status.get("hosts", [])) == hosts:
                return status["coordinator"]
            time.sleep(0.1)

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
        print(f"{title}: {seconds:.2f} s; {'; '.join(loads)}", flush=True)


def drain(cluster, racks, cap):
    with cluster.measuring(f"plan {len(racks)} racks"):
        plan = cluster.gangway("drain", *racks, "--cap", cap, "--dry-run")
    with cluster.measuring(f"drain {len(racks)} racks"):
        done = cluster.gangway("drain", *racks, "--cap", cap)
    done = done.get("drain", done)
    print(
        f"  {done['moves']['committed']} committed and {done['moves']['aborted']} aborted,"
        f" into {sum(int(uplink['bytes_in']) > 0 for uplink in done['uplinks'])} racks;"
        f" the plan said {plan['seconds']:.2f} s"
    )


def fail_over(cluster, racks, cap, hosts):
    start = time.monotonic()
    name = cluster.gangway("drain", *racks, "--cap", cap, "--detach")["id"]
    time.sleep(10)
    leader = cluster.gangway("status")["coordinator"]
    cluster.kill(cluster.daemons[leader])
    killed = time.monotonic()
    cluster.wait_until_live(hosts)
    print(f"failover: all hosts known to a new coordinator after {time.monotonic() - killed:.2f} s")
    cluster.gangway("drains", "watch", name)
    print(f"drain {len(racks)} racks with that failover: {time.monotonic() - start:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--racks", type=int, default=400, help="at least 100 (default: 400)")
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
        with cluster.measuring(f"fill the store with {hosts} hosts and {20 * hosts} guests"):
            command = [BIN / "bench-simulated-racks", "certs", cluster.ip, str(options.racks)]
            simulator = cluster.start("racks", *command, stdout=subprocess.PIPE)
            if simulator.stdout.readline() != "ready\n":
                raise SystemExit((root / "racks.log").read_text())
            cluster.wait_until_live(hosts)
        with cluster.measuring("idle"):
            time.sleep(20)
        drain(cluster, racks[:2], options.cap)
        drain(cluster, racks[2:10], options.cap)
        fail_over(cluster, racks[10:18], options.cap, hosts)


if __name__ == "__main__":
    main()
