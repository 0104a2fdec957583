"""A site as docs/setup.md makes it, on loopback addresses. Each machine has TLS files of its own."""

import contextlib
import http.client
import json
import random
import shutil
import ssl
import subprocess
import sys
import traceback
import uuid

from restore_lab import BIN, Bug, say, within
from common import new_folder
from gangway_lab import tables
from harness import execute

AUTHORITY = "basicConstraints=critical,CA:TRUE"
BOTH_ENDS = "extendedKeyUsage=serverAuth,clientAuth"


class OwnAuthority:
    """Made with openssl. Its root is "ca"."""

    def __init__(self, folder):
        self.folder = folder
        folder.mkdir()
        self.issue("ca", "/CN=Root", None, AUTHORITY)

    def openssl(self, *words):
        return subprocess.run(
            ["openssl", *words], cwd=self.folder, check=True, capture_output=True, text=True
        ).stdout

    def issue(self, name, subject, signer, *extensions, chain=(), config="/dev/null"):
        words = ["req", "-x509", "-utf8", "-config", config, "-subj", subject, "-noenc"]
        words += ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
        words += ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
        words += ["-CA", f"{signer}.pem", "-CAkey", f"{signer}.key"] if signer else []
        self.openssl(*words, *(word for each in extensions for word in ("-addext", each)))
        with open(self.folder / f"{name}.pem", "a") as file:
            file.writelines((self.folder / f"{each}.pem").read_text() for each in chain)

    def list_of(self, signer, *revoked):
        """The text of that signer's revocation list."""
        (self.folder / "index").write_text("")
        (self.folder / "crl.cnf").write_text(
            "[ca]\ndefault_ca=a\n[a]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=30\n"
        )
        words = ["ca", "-config", "crl.cnf", "-cert", f"{signer}.pem", "-keyfile", f"{signer}.key"]
        for name in revoked:
            self.openssl(*words, "-revoke", f"{name}.pem")
        return self.openssl(*words, "-gencrl")


class Site:
    """The administrator's machine is "ada"."""

    def __init__(self):
        self.folder = new_folder()
        self.pki = self.folder / "pki"
        self._subnet = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self._ips, self.machines, self.processes = {}, [], {}

    def ip(self, name):
        return self._ips.setdefault(name, f"{self._subnet}.{len(self._ips) + 1}")

    def certs(self, *words):
        return execute("gangway", "certs", *words).stdout.strip()

    def copy_out(self, pki, name, *shared):
        """Gives a machine its certificate, its key, and those other files."""
        if name not in self.machines:
            self.machines.append(name)
            (self.folder / name).mkdir()
        for file in (f"{name}.pem", f"{name}.key", *shared):
            shutil.copy(pki / file, self.folder / name)

    def put_everywhere(self, file, text):
        for name in self.machines:
            (self.folder / name / "draft").write_text(text)
            (self.folder / name / "draft").rename(self.folder / name / file)

    def configure(self, name, keys):
        tls = {"authority": "ca.pem", "revoked": "revoked.pem"}
        tls |= {"certificate": f"{name}.pem", "key": f"{name}.key"}
        if name not in self.machines:
            self.copy_out(self.pki, name, "ca.pem", "revoked.pem")
            self.note_boot(name)
        self.config(name).write_text(tables.dumps(keys | {"tls": tls}))

    def config(self, name):
        return self.folder / name / "config.toml"

    def note_boot(self, name):
        (self.folder / name / "boot").write_text(str(uuid.uuid4()))

    def configure_control(self, name, members, rack="outside", external=False, **control):
        keys = {"name": name, "rack": rack, "address": f"{self.ip(name)}:7420"}
        keys |= {"data_dir": "data", "boot_id_file": "boot"}
        keys["control"] = {"api": f"{self.ip(name)}:7443", "default_cap": "1Gbps", **control}
        addresses = {each: f"{self.ip(each)}:7379" for each in members}
        self.configure(name, keys | {"store": {"external": external, "members": addresses}})

    def start(self, label, *command):
        with open(self.folder / f"{label}.log", "a") as log:
            self.processes[label] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_daemon(self, name, is_store=False, programs=BIN):
        words = ["store"] * is_store + ["--config", self.config(name)]
        self.start(name + "-store" * is_store, programs / "gangwayd", *words)

    def start_controls(self, *names):
        for name in names:
            self.configure_control(name, names)
            self.start_daemon(name, is_store=True)
            self.start_daemon(name)
        self.connect(*names)

    def start_own_etcd(self, name):
        """One member, as docs/store.md describes it."""
        clients, peers = f"https://{self.ip(name)}:7379", f"http://{self.ip(name)}:7380"
        flags = {"name": name, "data-dir": self.folder / name, "initial-cluster": f"{name}={peers}"}
        flags["listen-client-urls"] = flags["advertise-client-urls"] = clients
        flags["listen-peer-urls"] = flags["initial-advertise-peer-urls"] = peers
        flags |= {"cert-file": self.pki / f"{name}.pem", "key-file": self.pki / f"{name}.key"}
        flags |= {"trusted-ca-file": self.pki / "control-ca.pem", "client-cert-auth": "true"}
        flags["client-crl-file"] = self.pki / "revoked.pem"
        self.start(name, "etcd", *(f"--{flag}={value}" for flag, value in flags.items()))

    def connect(self, *controls):
        self.configure("ada", {"api": [f"{self.ip(each)}:7443" for each in controls]})
        assert within(90, lambda: self.gangway("vm", "list").returncode == 0), "no API"

    def start_host(self, name, controls):
        keys = {"address": f"{self.ip(name)}:7420", "memory": "64MiB", "boot_id_file": "boot"}
        keys |= {"data_dir": "data", "run_dir": "run", "guests": {"libvirt_uri": "none"}}
        self.configure(name, {"control_hosts": [f"{self.ip(c)}:7420" for c in controls]} | keys)
        self.start_daemon(name)

    def stop(self, *labels):
        for label in labels:
            self.processes[label].terminate()
        for label in labels:
            self.processes.pop(label).wait()

    def log(self, label):
        return (self.folder / f"{label}.log").read_text(errors="replace")

    def gangway(self, *words, user="ada"):
        command = [BIN / "gangway", "--config", self.config(user), *words]
        return subprocess.run(
            command, capture_output=True, text=True, errors="replace", timeout=170
        )

    def show(self, *words, **how):
        done = self.gangway(*words, **how)
        say(f"$ gangway {' '.join(words)}  (exit {done.returncode})\n{done.stdout}{done.stderr}")
        return done

    def https(self, pki, name, host, port=7443):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(pki / f"{name}.pem", pki / f"{name}.key")
        return http.client.HTTPSConnection(self.ip(host), port, context=context, timeout=30)


def call(connection, route, body=None):
    """The status and the body. The status is None if the connection is refused or closed."""
    text = None if body is None else json.dumps(body)
    try:
        connection.request(*route.split(), text, {"Content-Type": "application/json"})
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return None, str(error).encode()


def run(case):
    """case(site) returns what held, or raises Bug."""
    site = Site()
    try:
        status, reason = 0, "OK: " + case(site)
    except Bug as bug:
        status, reason = 1, f"BUG: {bug}"
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"COULD NOT SET THE CASE UP: {error!r:.300}"
    for process in site.processes.values():
        with contextlib.suppress(OSError):
            process.kill()
            process.wait()
    print(reason, flush=True)
    sys.exit(status)
