"""What several scripts share. Run them from the root of a built checkout."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

os.environ.setdefault("GANGWAY_BIN", str(Path("build/bin").resolve()))
sys.path[1:1] = [str(Path(folder).resolve()) for folder in ("lab", "tests/e2e")]

try:
    from gangway_lab import process_ids

    process_ids.enter_own()  # as the tests do
    import libvirt
    import libvirt_qemu
    from domains import Fleet, disk
    from gangway_lab import tables
    from harness import BIN, Lab, wait_for
except Exception:
    traceback.print_exc()
    print("COULD NOT SET THE CASE UP: run this as root, from the root of a built checkout")
    sys.exit(2)

signal.signal(
    signal.SIGINT, signal.default_int_handler
)  # a background job's clients would ignore it
WITH_TRIGGER = "control" not in sys.argv[1:]
CONTROL_HOSTS = ["control-1", "control-2", "control-3"]
PAUSE = ["--max-pause", "60s"]  # so that a busy machine refuses no guest
# A boot sector that heeds ACPI's power button, from tests/e2e/test_shutdowns.py.
OBEDIENT = bytes.fromhex(
    "ba0206 b80001 ef ba0006 fb f4 fa ed f6c401 74f7 ba0406 b80020 ef ebfe"
).ljust(510, b"\0") + bytes.fromhex("55aa")


def within(seconds, condition):
    """The first true value, or None when the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.1)
    return None


class Site(Fleet):
    """A fleet of tiny domains, with an administrator's commands."""

    clients = []

    def line(self, *words):
        return [
            str(each)
            for each in (BIN / "gangway", "--config", self.lab.layout.client_config, *words)
        ]

    def run(self, *words, quiet=False):
        """The exit status, and all that the command printed."""
        done = subprocess.run(self.line(*words), capture_output=True, text=True, timeout=170)
        if not quiet:
            print(
                "$ gangway",
                *words,
                f"\n{done.stdout}{done.stderr}[exit {done.returncode}]",
                flush=True,
            )
        return done.returncode, done.stdout + done.stderr

    def must(self, *words):
        status, text = self.run(*words, quiet=True)
        assert status == 0, f"gangway {words} exited with {status}:\n{text}"
        return text

    def ask(self, *words):
        done = subprocess.run(
            self.line(*words, "--json"), capture_output=True, text=True, timeout=170
        )
        return json.loads(done.stdout)

    def spawn(self, *words):
        """A client in the background. Its said() gives what it has printed."""
        file = self.lab.folder / f"client-{len(self.clients)}.txt"
        client = subprocess.Popen(
            self.line(*words),
            stdout=open(file, "w"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        client.said = file.read_text
        self.clients.append(client)
        return client

    def active(self, prefix=""):
        """libvirt's own word: the host of each active domain, on the hosts that answer."""
        found = {}
        for host, uri in self.uris.items():
            if host.startswith(prefix):
                with contextlib.suppress(libvirt.libvirtError), contextlib.closing(
                    libvirt.open(uri)
                ) as own:
                    found |= {each.name(): host for each in own.listAllDomains() if each.isActive()}
        return found

    def populate(self, **hosts):
        for name, host in hosts.items():
            self.start(host, name)
        wait_for(lambda: hosts.items() <= self.running().items())

    def boot_disk(self, name, cache="none"):
        """With it, a domain obeys its power button. With cache="unsafe", it cannot move."""
        self.lab.layout.guests.mkdir(exist_ok=True)
        (file := self.lab.layout.guests / f"{name}.img").write_bytes(OBEDIENT.ljust(1 << 20, b"\0"))
        return disk(file).replace("type='raw'", f"type='raw' cache='{cache}'")

    def start_obedient(self, host, name, cache="none", devices="", **options):
        domain = self.start(host, name, devices=self.boot_disk(name, cache) + devices, **options)
        wait_for(lambda: "0x0100" in libvirt_qemu.qemuMonitorCommand(domain, "i /h 0x602", 1))
        wait_for(lambda: self.running().get(name) == host)
        return domain

    def edit(self, host, change):
        file = self.lab.layout.host(host).config
        config = tomllib.loads(file.read_text())
        change(config)
        file.write_text(tables.dumps(config))

    def place_control_hosts(self, *racks):
        """Gives each control host its documented key `rack`."""
        for host, rack in zip(CONTROL_HOSTS, racks):
            self.edit(host, lambda config: config.update(rack=rack))
            self.lab.command("strike", "kill", host)
        self.lab.command("undo", "kill")
        self.wait_until_whole()

    def wait_until_whole(self):
        def is_whole():
            status, text = self.run("status", "--json", quiet=True)
            store = json.JSONDecoder().raw_decode(text)[0]["store"] if status == 0 else []
            return len(store) == 3 and all(member["healthy"] for member in store)

        wait_for(is_whole)
        self.wait_until_live()

    def change_coordinator(self):
        before = self.ask("status")
        self.lab.command("strike", "kill", before["coordinator"])
        self.lab.command("undo", "kill", before["coordinator"])
        wait_for(lambda: self.ask("status")["term"] != before["term"])

    def is_live(self, host):
        return next(each["live"] for each in self.ask("host", "list") if each["name"] == host)


@contextlib.contextmanager
def site(hosts, **options):
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gw-", dir=scratch)))
    lab.folder.chmod(0o711)
    try:
        yield Site(lab, hosts=hosts, **options)
    finally:
        for client in Site.clients:
            if client.poll() is None:
                os.killpg(client.pid, signal.SIGKILL)
                client.wait()
        lab.down()
        if os.environ.get("KEEP"):
            print("the logs are in", lab.folder)
        else:
            shutil.rmtree(lab.folder, ignore_errors=True)


def judge(case):
    """`case` returns whether the bug showed, and a verdict of one line."""
    try:
        shown, verdict = case()
    except Exception:
        traceback.print_exc()
        sys.stderr.flush()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("BUG: " if shown else "OK: ") + verdict)
    sys.exit(1 if shown else 0)
