"""Measures what could grow from drain to drain, always in the same state of the cluster."""

import base64
import json
import os
import re
import statistics
import time
from collections import Counter
from pathlib import Path

from gangway_lab import linux, processes

from .cluster import eventually, require, require_equal

# After a drain, a daemon's idle threads end and its allocator gives back about 70 MB in that time.
REST_SECONDS = 15


def _daemons(cluster, hosts):
    """The process of `gangwayd --config FILE` on each."""
    configs = {str(cluster.layout.host(host).config) for host in hosts}
    pids = processes.descendants(int(cluster.layout.reaper_pid.read_text()))
    words = {pid: processes.arguments(pid) for pid in pids}
    ours = [pid for pid, w in words.items() if w[1:2] == ["--config"] and w[2] in configs]
    return [pid for pid in ours if words[pid][0].endswith("gangwayd") and pids[pid] not in ours]


def _half_open(cluster):
    """By pid, the connections whose other end has gone with its host's power. The kernel takes two
    hours to drop them. The year takes minutes, so they would look like a leak."""
    users = {}
    for netns in {host["netns"] for host in cluster.lab.hosts().values()}:
        for line in linux.tool("ss", "-N", netns, "-tnpH", "state", "established").splitlines():
            users[tuple(line.split()[2:4])] = re.findall(r"pid=(\d+)", line)
    return Counter(int(pid) for ends in users if ends[::-1] not in users for pid in users[ends])


def cpu_seconds(cluster):
    hosts = [*cluster.model.hosts, *cluster.control_hosts]
    return sum(map(processes.cpu_seconds, _daemons(cluster, hosts)))


def _usage(kind, pids, half_open):
    return {
        f"{kind} MB": sum(map(processes.anonymous_bytes, pids)) / 1e6,
        f"{kind} descriptors": sum(
            len(os.listdir(f"/proc/{pid}/fd")) - half_open[pid] for pid in pids
        ),
        f"{kind} threads": sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids),
    }


def _store_connections(cluster):
    """The control daemons keep as many open as they have ever used at once."""
    ours, count = {f"pid={pid}," for pid in _daemons(cluster, cluster.control_hosts)}, 0
    for name in cluster.control_hosts:
        netns = cluster.lab.hosts()[name]["netns"]
        lines = linux.tool("ss", "-N", netns, "-tnpH", f"dport = :{_store_port(cluster)}")
        count += sum(lines.count(each) for each in ours)
    return count


def _store_port(cluster):
    return json.loads(cluster.layout.description.read_text())["ports"]["store"]


def _store(cluster):
    """The number of its records, by kind, and their bytes."""
    host, folder = cluster.lab.hosts()["control-1"], cluster.layout.certificates
    port = _store_port(cluster)
    line = ["ip", "netns", "exec", host["netns"], "etcdctl", "--cacert", folder / "ca.pem"]
    line += ["--cert", folder / "control-1.pem", "--key", folder / "control-1.key"]
    line += ["--endpoints", f"https://{host['address']}:{port}", "--write-out", "json"]
    records = json.loads(linux.tool(*line, "get", "", "--from-key"))["kvs"]
    keys = [base64.b64decode(record["key"]).decode() for record in records]
    kinds = Counter(key.removeprefix("/gangway/").removeprefix("~/").split("/")[0] for key in keys)
    return kinds, sum(len(record.get("value", "")) * 3 // 4 for record in records)


def _files(folders):
    return [
        Path(top, name) for each in folders for top, _, names in os.walk(each) for name in names
    ]


def require_empty_vaults(cluster):
    """No image is left, so no log may be."""
    vaults = [cluster.layout.host(host).data_dir / "vault" for host in cluster.model.hosts]
    eventually(lambda: require_equal("files in the vaults", _files(vaults), []))


def measure(cluster):
    time.sleep(REST_SECONDS)
    model, files = cluster.model, [cluster.layout.host(host) for host in cluster.model.hosts]
    kinds, size = _store(cluster)
    cluster.note(f"the store has {dict(kinds)}")
    history = ("events", "moves", "drains", "retired", "eras", "domains", "stalls")
    for kind, most in dict(domains=model.saved_definitions, stalls=kinds["drains"]).items():
        require(kinds[kind] <= most, f"the store has {kinds[kind]} {kind}, and needs only {most}")
    kept = [each.data_dir for each in files] + [each.libvirt / "etc/gangway" for each in files]
    half_open, pooled = _half_open(cluster), _store_connections(cluster)
    cluster.note(f"{half_open.total()} connections are half open")
    long_lived = [host for host in model.hosts if host in cluster.long_lived]
    control = _usage("control", _daemons(cluster, cluster.control_hosts), half_open)
    control["control descriptors"] -= pooled
    return {
        **_usage("hosts", _daemons(cluster, long_lived), half_open),
        **control,
        "store connections": pooled,
        "files": len(_files(kept + [each.run_dir for each in files])),
        "disk kB": sum(file.stat().st_size for file in _files(kept)) / 1e3,
        **{kind: kinds[kind] for kind in history},
        "other records": sum(number for kind, number in kinds.items() if kind not in history),
        "store kB": size / 1e3,
    }


# Events (up to 10,000) and a key for each forgotten drain, era and moved domain are meant to grow.
# By how much the last third of the samples may exceed the middle third: a share, and a constant.
_LIMITS = {
    "seconds": (0.5, 0.5),
    "CPU seconds": (0.5, 0.5),
    "hosts MB": (0.15, 5),
    "control MB": (0.15, 5),
    "hosts descriptors": (0, 10),
    "control descriptors": (0, 10),
    "store connections": (0.5, 10),
    "hosts threads": (0, 4),
    "control threads": (0, 4),
    "files": (0, 4),
    "disk kB": (0, 2),
    "moves": (1, 0),
    "drains": (0, 2),
    "other records": (0, 4),
}


def judge(samples):
    for name in samples[0]:
        print(f"{name:20}", *(f"{sample[name]:7.1f}".replace(".0", "  ") for sample in samples))
    if not (third := len(samples) // 3):
        return
    for name, (share, constant) in _LIMITS.items():
        values = [sample[name] for sample in samples]
        # A busy machine, or threads that have just worked, raise the median. A leak raises the least.
        typical = min if name.endswith(("seconds", "threads")) else statistics.median
        middle, last = map(typical, (values[-2 * third : -third], values[-third:]))
        require(last <= middle * (1 + share) + constant, f"{name} creeps from {middle} to {last}")
