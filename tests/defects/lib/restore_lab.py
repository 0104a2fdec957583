"""What several scripts share: a lab, and the operator's steps as the manual gives them."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

sys.path[:0] = [str(Path(each).resolve()) for each in ("tests/defects/lib", "tests/e2e", "lab")]
os.environ["GANGWAY_BIN"] = str(Path(os.environ.get("GANGWAY_BIN", "build/bin")).resolve())

import harness
from common import new_folder
from gangway_lab import processes
from harness import BIN, Lab, wait_for

CONTROLS = "control-1", "control-2", "control-3"
IS_CONTROL = "control" in sys.argv[1:]
BEGAN = time.monotonic()


class Bug(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def within(seconds, condition):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.2)
    return value


def run(case):
    """case(lab) returns what held, or raises Bug."""
    lab = Lab(new_folder())
    try:
        status, reason = 0, "OK: " + case(lab)
    except Bug as bug:
        status, reason = 1, f"BUG: {bug}"
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"COULD NOT SET THE CASE UP: {error!r:.300}"
    with contextlib.suppress(Exception):
        lab.down()
    print(reason, flush=True)
    sys.exit(status)


class Site:
    """The control hosts' two services, which are stopped and started as systemd would."""

    def __init__(self, lab):
        self.lab = lab
        self.client = BIN / "gangway"
        self._started = []

    def gangway(self, *words, timeout=90):
        command = [self.client, "--config", self.lab.layout.client_config, *map(str, words)]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            texts = [(text or b"").decode() for text in (late.stdout, late.stderr)]
            return subprocess.CompletedProcess(command, None, *texts)

    def show(self, *words, **how):
        done = self.gangway(*words, **how)
        text = (done.stdout + done.stderr).rstrip()[-2500:]
        say(f"$ gangway {' '.join(map(str, words))}  (exit {done.returncode})\n{text}")
        return done

    def ask(self, *words):
        return json.loads(self.gangway(*words, "--json").stdout or "null")

    def status(self):
        return self.ask("status") or {}

    def healthy(self):
        return {each["name"] for each in self.status().get("store", []) if each["healthy"]}

    def disputing(self):
        return {each["host"] for each in self.status().get("disputes", [])}

    def pids(self, host, is_store):
        config = str(self.lab.layout.host(host).config)
        ours = [*processes.descendants(int(self.lab.layout.reaper_pid.read_text()))]
        ours += [each.pid for each in self._started if each.poll() is None]
        words = {pid: processes.arguments(pid) for pid in ours}
        return [p for p in ours if config in words[p] and ("store" in words[p]) == is_store]

    def stop(self, host, is_store=True):
        pids = self.pids(host, is_store)
        children = [child for pid in pids for child in processes.descendants(pid)]
        processes.send(pids, signal.SIGTERM)
        wait_for(lambda: not any(map(processes.is_alive, [*pids, *children])))

    def start(self, host, is_store=True, *more, programs=BIN, env=None):
        files = self.lab.layout.host(host)
        command = ["ip", "netns", "exec", self.lab.hosts()[host]["netns"], programs / "gangwayd"]
        command += [*["store"] * is_store, "--config", files.config, *more]
        with open(files.store_log if is_store else files.log, "ab") as log:
            self._started.append(subprocess.Popen(command, stdout=log, stderr=log, env=env))
        return self._started[-1]

    def backup(self, name="backup.db"):
        harness.etcdctl(self.lab, "snapshot", "save", str(self.lab.folder / name))
        return self.lab.folder / name

    def store_of(self, host):
        return self.lab.layout.host(host).data_dir / "store"

    def restore(self, backup, *options, members=CONTROLS, meanwhile=lambda: None):
        """Steps 1 to 3 of docs/store.md, "Backup and restore"."""
        hosts = self.lab.hosts()
        port = json.loads(self.lab.layout.description.read_text())["ports"]["store"] + 1
        urls = {name: f"https://{hosts[name]['address']}:{port}" for name in members}
        for name in members:
            self.stop(name)
        for name in members:
            shutil.rmtree(self.lab.folder / "moved-away" / name, ignore_errors=True)
            if self.store_of(name).exists():
                shutil.move(self.store_of(name), self.lab.folder / "moved-away" / name)
            self.store_of(name).mkdir()
            command = ["etcdctl", "snapshot", "restore", backup, "--name", name, *options]
            command += ["--data-dir", self.store_of(name) / "etcd"]
            command += ["--initial-cluster", ",".join(f"{n}={url}" for n, url in urls.items())]
            command += ["--initial-advertise-peer-urls", urls[name]]
            subprocess.run(command, check=True, capture_output=True)
        meanwhile()
        for name in members:
            self.start(name)

    def bring_the_right_store_back(self):
        for name in CONTROLS:
            self.stop(name)
        for name in CONTROLS:
            shutil.rmtree(self.store_of(name))
            shutil.move(self.lab.folder / "moved-away" / name, self.store_of(name))
        for name in CONTROLS:
            self.start(name)

    def accept(self):
        done = self.show("store", "accept", self.status()["store_id"])
        assert done.returncode == 0, done.stderr


def start_probed(fleet, host, name, **options):
    """A domain whose QEMU logs its runs, and heeds the lab's breakpoints."""
    layout = fleet.lab.layout
    layout.guests.mkdir(exist_ok=True)
    vms, log = {"name": name, "memory": 32 << 20}, str(layout.guest_log(name))
    spec = {"seed": 1, "name": name, "number": 1, "vms": vms, "log": log}
    layout.guest_spec(name).write_text(json.dumps(spec))
    domain = fleet.start(host, name, **options)
    wait_for(lambda: fleet.running().get(name) == host)
    return domain


# Each host runs the old daemon until the file "upgraded" is beside its configuration.
SWITCH = """#!/bin/sh
for config; do :; done
[ -e "${{config%/*}}/upgraded" ] && exec '{new}/gangwayd' "$@"
'{old}/gangwayd' --version | grep -q 'protocol 5' && sed -i '/^rack = "outside"/d' "$config"
exec '{old}/gangwayd' "$@"
"""


class OldSite(Site):
    """Its lab starts with an earlier release's programs. Make it before the lab is up.

    They are in $GANGWAY_OLD_BIN, or where `make build/releases/872b4a4a/build/bin/gangwayd` puts them.
    """

    def __init__(self, lab):
        super().__init__(lab)
        old = os.environ.get("GANGWAY_OLD_BIN", "build/releases/872b4a4a/build/bin")
        self.old, self.mixed = Path(old).resolve(), lab.folder / "bin"
        assert (self.old / "gangwayd").exists(), f"first run: make {old}/gangwayd"
        self.mixed.mkdir()
        (lab.folder / "lib").symlink_to(BIN.parent / "lib")
        shutil.copy(BIN / "gangway-lab", self.mixed)
        for program in ("gangway-guest", "gangway-slow-sync"):
            (self.mixed / program).symlink_to(BIN / program)
        self.client = self.mixed / "gangway"
        self.client.symlink_to(self.old / "gangway")
        (self.mixed / "gangwayd").write_text(SWITCH.format(new=BIN, old=self.old))
        (self.mixed / "gangwayd").chmod(0o755)
        harness.BIN = self.mixed

    def install(self, host):
        files = self.lab.layout.host(host)
        (files.home / "upgraded").touch()
        if "\nrack = " not in (config := files.config.read_text()):
            files.config.write_text('\nrack = "outside"\n' + config)

    def install_client(self):
        self.client.unlink()
        self.client.symlink_to(BIN / "gangway")

    def restart_control(self, host):
        """As `systemctl restart gangway-store gangway-control`."""
        for is_store in (False, True):
            self.stop(host, is_store)
        for is_store in (True, False):
            self.start(host, is_store, programs=self.mixed)

    def upgrade(self, host):
        self.install(host)
        if host in CONTROLS:
            return self.restart_control(host)
        self.lab.command("strike", "kill", host)
        self.lab.command("undo", "kill", host)


def await_marks_of(lab, hosts):
    """Returns once those hosts have seen a state of the store that is later than this call."""
    for _ in range(2):
        files = [lab.layout.host(host).data_dir / "store-mark" for host in hosts]
        wait_for(lambda: all(file.exists() for file in files))
        before = {file: file.read_bytes() for file in files}
        wait_for(lambda: all(file.read_bytes() != mark for file, mark in before.items()))
