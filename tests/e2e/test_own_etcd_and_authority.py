"""An etcd and a certificate authority that Gangway did not make, set up as the documents say."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from gangway_lab import tables
from harness import BIN, execute, wait_for

HOSTS = {"h1": ("r1", 7421), "h2": ("r2", 7422), "h3": ("r2", 7423)}
ETCD = {"etcd-1": 7381, "etcd-2": 7383, "etcd-3": 7385}  # peers use the next port


class Site:
    """One control host and three hosts, on a loopback address of their own."""

    def __init__(self, folder):
        self.folder = folder
        self.pki = folder / "pki"
        self.memory = Path(tempfile.mkdtemp(prefix="gangway-test-", dir="/dev/shm"))
        self.ip = "127." + ".".join(str(random.randint(1, 250)) for _ in range(3))
        self.processes = {}

    def start(self, name, *command):
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name):
        self.processes[name].kill()
        self.processes.pop(name).wait()

    def configure(self, name, keys):
        files = {"authority": "ca.pem", "certificate": f"{name}.pem", "key": f"{name}.key"}
        keys = {**keys, "tls": {key: self.pki / file for key, file in files.items()}}
        (self.folder / f"{name}.toml").write_text(tables.dumps(keys))
        return self.folder / f"{name}.toml"

    def start_daemons(self, store):
        """Returns the control host's configuration."""

        def start(name, port, keys):
            own = {"name": name, "address": f"{self.ip}:{port}", "data_dir": self.folder / name}
            config = self.configure(name, own | keys)
            self.start(name, BIN / "gangwayd", "--config", config)
            return config

        for name, (rack, port) in HOSTS.items():
            keys = {"rack": rack, "control_hosts": [f"{self.ip}:7420"], "memory": "64MiB"}
            keys["run_dir"] = self.memory / name
            keys["guests"] = {"emulated_program": BIN / "gangway-guest"}
            start(name, port, keys)
        control = {"api": f"{self.ip}:7443", "default_cap": "1Gbps"}
        return start("c1", 7420, {"rack": "outside", "control": control, "store": store})

    def gangway(self, *arguments):
        config = self.configure("ada", {"api": [f"{self.ip}:7443"]})
        return json.loads(execute("gangway", "--config", config, "--json", *arguments).stdout)

    def drain_a_guest(self):
        wait_for(lambda: sum(host["live"] for host in self.gangway("status")["hosts"]) == 3)
        spec = {"seed": 1, "name": "web", "vms": {"name": "web", "memory": 2 << 20}}
        (self.folder / "web.json").write_text(json.dumps(spec))
        guest = {"name": "web", "host": "h1", "memory": "2MiB"}
        guest["emulated"] = {"arguments": ["--spec", self.folder / "web.json"]}
        (self.folder / "web.toml").write_text(tables.dumps({"vm": [guest]}))
        self.gangway("vm", "create", self.folder / "web.toml")
        self.gangway("drain", "r1", "--max-pause", "60s")

    def expect_it_committed(self):
        [guest] = self.gangway("vm", "list")
        assert (guest["rack"], guest["state"]) == ("r2", "running")
        assert sorted(guest["image_hosts"]) == ["h2", "h3"]

    def close(self):
        for name in list(self.processes):
            self.kill(name)
        for command in Path("/proc").glob("[0-9]*/cmdline"):  # guests outlive their daemons
            with contextlib.suppress(OSError):
                if bytes(self.folder / "web.json") in command.read_bytes():
                    os.kill(int(command.parent.name), signal.SIGKILL)
        shutil.rmtree(self.memory)


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(Site(tmp_path)) as made:
        yield made


def test_an_etcd_that_the_operator_runs_keeps_a_drains_decisions(site):
    def issue(*arguments):
        execute("gangway", "certs", "issue", site.pki, "--role", *arguments)

    def start_etcd():
        peers = {name: f"https://{site.ip}:{port + 1}" for name, port in ETCD.items()}
        for name, port in ETCD.items():
            flags = {"name": name, "data-dir": site.folder / name}
            flags["initial-cluster"] = ",".join(map("=".join, peers.items()))
            flags["listen-client-urls"] = f"https://{site.ip}:{port}"
            flags["advertise-client-urls"] = flags["listen-client-urls"]
            flags["listen-peer-urls"] = flags["initial-advertise-peer-urls"] = peers[name]
            for side in "", "peer-":
                flags[side + "cert-file"] = site.pki / f"{name}.pem"
                flags[side + "key-file"] = site.pki / f"{name}.key"
                flags[side + "trusted-ca-file"] = site.pki / "control-ca.pem"
                flags[side + "client-cert-auth"] = "true"
            flags["experimental-peer-skip-client-san-verification"] = "true"  # all call from one IP
            site.start(name, "etcd", *(f"--{flag}={value}" for flag, value in flags.items()))

    execute("gangway", "certs", "init", site.pki)
    issue("control", *(f"{name}={site.ip}" for name in ["c1", *ETCD]))
    issue("admin", "ada")
    for name, (rack, _) in HOSTS.items():
        issue("host", "--rack", rack, name)
    start_etcd()
    members = {name: f"{site.ip}:{port}" for name, port in ETCD.items()}
    config = site.start_daemons({"members": members, "external": True})
    assert "store.external" in execute("gangwayd", "store", "--config", config, status=2).stderr

    site.drain_a_guest()
    for name in ETCD:
        site.kill(name)
    start_etcd()
    site.expect_it_committed()
    assert [member["name"] for member in site.gangway("status")["store"]] == list(ETCD)


def test_certificates_that_openssl_has_made_serve_every_role(site):
    def issue(name, subject, signer, *extensions):
        command = ["openssl", "req", "-x509", "-config", "/dev/null", "-subj", subject]
        command += [
            "-newkey",
            "rsa:2048",
            "-noenc",
            "-keyout",
            f"{name}.key",
            "-out",
            f"{name}.pem",
        ]
        command += ["-CA", f"{signer}.pem", "-CAkey", f"{signer}.key"] if signer else []
        for extension in extensions:
            command += ["-addext", extension]
        subprocess.run(command, cwd=site.pki, check=True, capture_output=True)

    authority = "basicConstraints=critical,CA:TRUE"
    both_ends = "extendedKeyUsage=serverAuth,clientAuth"
    site.pki.mkdir()
    issue("ca", "/O=Example/CN=Root", None, authority)
    issue("control-ca", "/O=Example/CN=Control", "ca", authority)
    address = f"subjectAltName=IP:{site.ip}"
    issue("c1", "/O=Example/OU=control/CN=c1", "control-ca", both_ends, address)
    with open(site.pki / "c1.pem", "a") as chain:
        chain.write((site.pki / "control-ca.pem").read_text())
    issue("ada", "/O=Example/OU=admin/CN=ada", "ca", both_ends)
    for name, (rack, _) in HOSTS.items():
        issue(name, f"/O=Example/L={rack}/OU=host/CN={name}", "ca", both_ends)

    config = site.start_daemons({"members": {"c1": f"{site.ip}:7379"}})
    site.start("store", BIN / "gangwayd", "store", "--config", config)
    site.drain_a_guest()
    site.expect_it_committed()
