"""A lab that is driven to Gangway's limits: many drains, many domains or a full host."""

import contextlib
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

CONTROL = "control" in sys.argv[1:]
BEGAN = time.monotonic()
MIB, GIB = 1 << 20, 1 << 30


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def soon(condition, seconds, rest=0.2):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(rest)
    return value


def rack(name, hosts, memory, libvirt=True):
    return {"name": name, "hosts": hosts, "host_memory": memory, "libvirt": libvirt}


def scenario(racks, vms=(), cap="1Gbps", **libvirt):
    document = {
        "core": {"link": "10Gbps", "cap": cap},
        "limits": {"max_pause": "5s"},
        "racks": list(racks),
        "drain": {"racks": [racks[0]["name"]], "after": "500ms"},
    }
    if any(each.get("libvirt") for each in racks):
        document["libvirt"] = {"user": "root", **libvirt}
    return document | ({"vms": list(vms)} if vms else {})


def xml(name, mib=8, more="", devices=""):
    return f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>{mib}</memory>
        <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>{more}
        <devices><memballoon model='none'/><controller type='usb' model='none'/>{devices}</devices>
        </domain>"""


class Site:
    def __init__(self, folder):
        from harness import Lab

        self.lab = Lab(folder)
        self._connections = {}

    def up(self, document):
        from harness import execute

        execute("gangway-lab", "up", self.lab.write(document), "--dir", self.lab.layout.root)
        hosts = {h for h, d in self.lab.hosts().items() if not h.startswith("control")}
        assert soon(lambda: self.live() >= hosts, 60), "the hosts did not join"

    def command(self, *words):
        from harness import BIN

        return [str(BIN / "gangway"), "--config", str(self.lab.layout.client_config), *words]

    def gangway(self, *words, timeout=120):
        """The exit status (None if it ran out of time), the output and the errors."""
        try:
            done = subprocess.run(
                self.command(*words), capture_output=True, text=True, timeout=timeout
            )
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
        return done.returncode, done.stdout, done.stderr

    def ask(self, *words):
        status, said, errors = self.gangway(*words, "--json")
        assert said, f"{words}: {status} {errors}"
        return json.loads(said)

    def live(self):
        status = self.ask("status")
        led = {each["name"] for each in status["racks"] if each["reachable"]}
        return {each["name"] for each in status["hosts"] if each["live"] and each["rack"] in led}

    def vms(self):
        return {vm["name"]: vm for vm in self.ask("vm", "list")}

    def virt(self, host):
        import libvirt

        libvirt.registerErrorHandler(lambda *_: None, None)
        if host not in self._connections:
            self._connections[host] = libvirt.open(self.lab.hosts()[host]["libvirt_uri"])
        return self._connections[host]

    def daemon(self, host):
        return self.lab.hosts()[host]["pid"]

    def private_mib(self, host):
        """The anonymous memory of that host's gangwayd."""
        for line in Path(f"/proc/{self.daemon(host)}/status").read_text().splitlines():
            if line.startswith("RssAnon:"):
                return int(line.split()[1]) // 1024

    def delay_arrivals(self, host, seconds):
        """Each QEMU that is started there for a move waits first: see lab/README.md."""
        script = f"echo 'sleep {seconds}' >/etc/libvirt/lab-incoming"
        script += "; chmod +x /etc/libvirt/lab-incoming"
        subprocess.run([self.lab.hosts()[host]["enter"], "sh", "-c", script], check=True)

    def api(self, route, body=None):
        """The status and the reply. The lab's client.toml names relays on loopback."""
        config = tomllib.loads(self.lab.layout.client_config.read_text())
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(config["tls"]["certificate"], config["tls"]["key"])
        for address in config["api"]:
            assert address.startswith("127."), address
            connection = http.client.HTTPSConnection(address, context=context, timeout=60)
            text = None if body is None else json.dumps(body)
            connection.request(*route.split(), text, {"Content-Type": "application/json"})
            reply = connection.getresponse()
            if reply.status != 307:  # which is never followed
                return reply.status, json.loads(reply.read())
        raise AssertionError("there is no coordinator")

    def log(self, host):
        return self.lab.layout.host(host).log.read_text(errors="replace")


def run(case):
    """case(site) returns whether the bug showed, and the reason."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    folder = Path(tempfile.mkdtemp(prefix="gangway-limits-", dir=scratch))
    site = None
    try:
        site = Site(folder)
        shown, reason = case(site)
        status, reason = int(bool(shown)), ("BUG: " if shown else "RIGHT: ") + reason
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"COULD NOT SET THE CASE UP: {error!r:.400}"
    if site:
        with contextlib.suppress(Exception):
            site.lab.down()
    if os.environ.get("KEEP"):
        print("the logs are in", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(reason, flush=True)
    os._exit(status)
