"""Shared by the scripts."""

import contextlib
import os
import random
import shutil
import struct
import subprocess
import sys
import time
import tomllib
import traceback
from pathlib import Path

from common import attempt, json_in, new_folder
from gangway_lab import processes, tables
from harness import BIN, execute

A, B, B2 = "r01-h01", "r02-h01", "r02-h02"
CONTROL = ["control-1", "control-2", "control-3"]
WITH_TRIGGER = "control" not in sys.argv


def judge(case):
    """`case` returns whether the defect showed, and a verdict of one line."""
    try:
        shown, verdict = case()
    except Exception:
        traceback.print_exc()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("DEFECT: " if shown else "OK: ") + verdict)
    sys.exit(1 if shown else 0)


def within(seconds, condition):
    """The first true value, or None when the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.2)
    return None


def last_line(lab, *arguments, **options):
    status, text = attempt(lab, *arguments, **options)
    return status, (text.strip().splitlines() or [""])[-1][:300]


def tail(path, count=2, having=""):
    lines = [line for line in Path(path).read_text(errors="replace").splitlines() if having in line]
    for line in lines[-count:]:
        print("   ", line[:280])


def edit_config(lab, host, change):
    file = lab.layout.host(host).config
    config = tomllib.loads(file.read_text())
    change(config)
    file.write_text(tables.dumps(config))


def reconfigure(lab, hosts, change):
    """Restarts those daemons after change(configuration)."""
    for host in hosts:
        edit_config(lab, host, change)
        lab.command("strike", "kill", host)
    lab.command("undo", "kill")
    all_live(lab)


def all_live(lab, count=0):
    def live():
        status, text = attempt(lab, "host", "list", "--json")
        return (
            status == 0
            and len(json_in(text)) >= count
            and all(host["live"] for host in json_in(text))
        )

    assert within(90, live), "not all hosts are live"


@contextlib.contextmanager
def frozen(folder):
    """Every write to that lab host's own ext4 hangs."""
    device = lambda path: os.stat(path).st_dev
    assert os.major(device(folder)) == 7 and device(folder) != device(
        "/"
    ), "it is not on a loop device of the lab"
    handle = os.open(folder, os.O_RDONLY)
    import fcntl

    fcntl.ioctl(handle, 0xC0045877, 0)  # FIFREEZE
    try:
        yield
    finally:
        fcntl.ioctl(handle, 0xC0045878, 0)  # FITHAW
        os.close(handle)


@contextlib.contextmanager
def guests_host_on(lab, control_host):
    """Makes that control host a host for guests too: c1-h01, in the rack c1."""
    machine, folder, home = lab.hosts()[control_host], lab.layout.certificates, lab.folder / "c1"
    execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "c1", "c1-h01")
    config = tomllib.loads(lab.layout.host(A).config.read_text())
    config |= {
        "name": "c1-h01",
        "rack": "c1",
        "address": f"{machine['address']}:7555",
        "data_dir": home / "data",
        "run_dir": home / "run",
        "log": {},
    }
    config["tls"] |= {"certificate": folder / "c1-h01.pem", "key": folder / "c1-h01.key"}
    home.mkdir()
    (home / "host.toml").write_text(tables.dumps(config))
    command = [
        "ip",
        "netns",
        "exec",
        machine["netns"],
        BIN / "gangwayd",
        "--config",
        home / "host.toml",
    ]
    daemon = subprocess.Popen(command, stderr=open(home / "log", "w"), stdout=subprocess.DEVNULL)
    try:
        all_live(lab, len(lab.hosts()) - 2)
        yield daemon
    finally:
        daemon.kill()
        daemon.wait()


class Site:
    """Control hosts on loopback addresses of their own, in any number. The lab always has three."""

    def __init__(self):
        self.folder = new_folder()
        self.pki, self.running = self.folder / "pki", {}
        self.net = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.ip = {f"control-{n}": f"{self.net}.{n}" for n in range(1, 6)}
        execute("gangway", "certs", "init", self.pki)
        execute("gangway", "certs", "issue", self.pki, "--role", "admin", "admin")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.stop(name)

    def tls(self, name):
        return {
            "authority": self.pki / "ca.pem",
            "certificate": self.pki / f"{name}.pem",
            "key": self.pki / f"{name}.key",
        }

    def _spawn(self, name, log, *arguments):
        output = open(self.folder / f"{log}.log", "a")
        self.running.setdefault(name, []).append(
            subprocess.Popen([BIN / "gangwayd", *arguments], stdout=output, stderr=output)
        )

    def start(self, name, members, reboot=False, *options):
        """Restarts both of its daemons with that `store.members`."""
        self.stop(name)
        boot, file = self.folder / f"{name}.boot", self.folder / f"{name}.toml"
        if reboot or not boot.exists():
            boot.write_text(f"{random.getrandbits(64):x}\n")
        execute(
            "gangway", "certs", "issue", self.pki, "--role", "control", f"{name}={self.ip[name]}"
        )
        config = {
            "name": name,
            "address": f"{self.ip[name]}:7420",
            "data_dir": self.folder / name,
            "boot_id_file": boot,
            "tls": self.tls(name),
        }
        config["rack"] = "outside"
        config["control"] = {"api": f"{self.ip[name]}:7443", "default_cap": "1Gbps"}
        config["store"] = {"members": {each: f"{self.ip[each]}:7379" for each in members}}
        file.write_text(tables.dumps(config))
        self._spawn(name, name + "-store", "store", "--config", file, *options)
        self._spawn(name, name, "--config", file)

    def start_host(self, name, members):
        """A host for guests on that control host's machine, with the same name, in the rack `edge`."""
        own = self.folder / "hosts-pki"
        if not own.exists():
            shutil.copytree(self.pki, own)
        execute("gangway", "certs", "issue", own, "--role", "host", "--rack", "edge", name)
        tls = self.tls(name) | {"certificate": own / f"{name}.pem", "key": own / f"{name}.key"}
        config = {
            "name": name,
            "rack": "edge",
            "address": f"{self.ip[name]}:7421",
            "control_hosts": [f"{self.ip[each]}:7420" for each in members],
            "memory": "64MiB",
            "data_dir": self.folder / f"{name}-data",
            "run_dir": self.folder / f"{name}-run",
            "tls": tls,
        }
        (self.folder / f"{name}-host.toml").write_text(tables.dumps(config))
        self._spawn(name, name + "-host", "--config", self.folder / f"{name}-host.toml")

    def stop(self, name):
        for process in self.running.pop(name, []):
            etcds = list(processes.descendants(process.pid))
            process.kill()  # a supervisor's etcd dies with it, but a little later
            process.wait()
            # Not killed, since one of them seals the disk once etcd has ended.
            processes.wait_until(lambda each: not processes.is_alive(each), etcds)

    def gangway(self, *arguments, timeout="20s"):
        file = self.folder / "client.toml"
        file.write_text(
            tables.dumps(
                {
                    "api": [f"{self.ip[name]}:7443" for name in self.running],
                    "tls": self.tls("admin"),
                }
            )
        )
        done = subprocess.run(
            [BIN / "gangway", "--config", file, "--timeout", timeout, *arguments],
            capture_output=True,
            text=True,
            timeout=200,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def members(self):
        status, text = self.gangway("status", "--json", timeout="3s")
        return (
            {member["name"]: member["healthy"] for member in json_in(text)["store"]}
            if text.startswith("{")
            else {}
        )

    def is_whole(self, members):
        return self.members() == dict.fromkeys(members, True) and self.serves()

    def serves(self):
        return self.gangway("vm", "list", timeout="3s")[0] == 0

    def etcdctl(self, name, *arguments):
        tls = self.tls(name)
        command = [
            "etcdctl",
            f"--endpoints=https://{self.ip[name]}:7379",
            f"--cacert={tls['authority']}",
            f"--cert={tls['certificate']}",
            f"--key={tls['key']}",
        ]
        done = subprocess.run(
            [*command, *arguments],
            capture_output=True,
            text=True,
            timeout=60,
            env=os.environ | {"ETCDCTL_API": "3"},
        )
        return (done.stdout or done.stderr).strip()

    def complaints(self, *names):
        for name in names:
            tail(self.folder / f"{name}-store.log", 1, "not serving")


CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *ahead;
__attribute__((constructor)) static void begin(void) {
  ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
  real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t clock, struct timespec *at) {
  int result = real ? real(clock, at) : syscall(SYS_clock_gettime, clock, at);
  if (real && clock == CLOCK_REALTIME) at->tv_sec += *ahead;
  return result;
}
time_t time(time_t *into) {
  struct timespec at;
  clock_gettime(CLOCK_REALTIME, &at);
  return into ? *into = at.tv_sec : at.tv_sec;
}"""


@contextlib.contextmanager
def clocks_set(lab, names=CONTROL):
    """Restarts those daemons with wall clocks of their own. Yields set(name, hours ahead). libfaketime clashes with jemalloc."""
    library, daemons = lab.folder / "clock.so", []
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"],
        input=CLOCK_SHIM,
        text=True,
        check=True,
    )

    def set_clock(name, hours):
        file = os.open(lab.folder / f"{name}.clock", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("q", int(hours * 3600)))
        os.close(file)

    try:
        for name in names:
            host = lab.hosts()[name]
            set_clock(name, 0)
            processes.kill([host["pid"]])
            command = [
                "ip",
                "netns",
                "exec",
                host["netns"],
                "env",
                f"LD_PRELOAD={library}",
                f"CLOCK_FILE={lab.folder}/{name}.clock",
            ]
            command += [BIN / "gangwayd", "--config", host["config"]]
            daemons.append(
                subprocess.Popen(command, stderr=open(host["log"], "a"), stdout=subprocess.DEVNULL)
            )
        all_live(lab)
        yield set_clock
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()
