"""A running lab, used only through its commands. Every call of `gangway` is written down."""

import hashlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from .record import NAME_BYTES

BIN = Path(os.environ.get("GANGWAY_BIN", Path(__file__).resolve().parents[3] / "build/bin"))
PAGE = 4096


class Unsupported(Exception):
    """This machine cannot give a lab its namespaces and disks."""


class Lab:
    def __init__(self, folder):
        self.folder = Path(folder).resolve()
        self.ours = self.folder / "checker"
        self._lock = threading.Lock()

    def command(self, verb, *arguments, check=False):
        line = [BIN / "gangway-lab", verb, "--dir", self.folder, *arguments]
        done = subprocess.run(line, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if check and done.returncode:
            raise RuntimeError(f"gangway-lab {verb}: {done.stderr}")
        return done

    def layout(self):
        return json.loads((self.folder / "lab.json").read_text())

    def note(self, file, *entries):
        with self._lock, open(self.ours / file, "a") as out:
            out.writelines(json.dumps(entry) + "\n" for entry in entries)

    def strike(self, do, target, seconds=None, limit=()):
        lasting = ["--for", f"{round(seconds * 1000)}ms"] if seconds else []
        done = self.command("strike", do, target, "--wait", "3s", *lasting, *limit)
        self.note("strikes", [time.monotonic(), do, target, done.stdout, done.stderr])
        if "went down" in done.stderr:  # half struck, and not in its events: nothing can be judged
            raise RuntimeError(f"{do} {target} broke the lab: see {self.folder}/reaper.log")

    def call(self, verb, *arguments, patience=90, digest=None, config=None):
        """Returns (status, reply). After `patience` seconds the client gets Ctrl-C."""
        arguments = [str(argument) for argument in arguments]
        config = config or self.folder / "client.toml"
        line = [BIN / "gangway", "--config", config, *verb.split(), "--json"]
        begin = time.monotonic()
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        with subprocess.Popen(line + arguments, text=True, **pipes) as client:
            try:
                out, error = client.communicate(timeout=patience)
                status = client.returncode
            except subprocess.TimeoutExpired:
                client.send_signal(signal.SIGINT)
                try:
                    out, error = client.communicate(timeout=2)
                except subprocess.TimeoutExpired:
                    client.kill()
                    out, error = client.communicate()
                status = None
        end = time.monotonic()
        try:
            reply = digest() if digest and status == 0 else json.loads(out)
        except json.JSONDecodeError:
            reply = None
        call = dict(verb=verb, arguments=arguments, begin=begin, end=end, status=status)
        self.note("calls", dict(call, reply=reply, error=error[-500:]))
        return status, reply

    def config_beginning_with(self, number):
        """A client's configuration that tries that control host first."""
        text = (self.folder / "client.toml").read_text()
        api = tomllib.loads(text)["api"]
        line = f"api = {json.dumps(api[number:] + api[:number])}"
        path = self.folder / f"client-{number}.toml"
        path.write_text(re.sub(r"(?m)^api = .*$", line, text))
        return path

    def verdicts(self, guest):
        """Of a real guest's checks of its own work, in all its lives."""
        console = (self.folder / "guests" / f"{guest}.console").read_text(errors="replace")
        return re.findall(r"check \w+ (ok|FAILED)", console)

    def export(self, vm, patience=90):
        """Records an image's hash as the reply, and for an isolated guest its pages' too."""
        file = self.ours / f"image-{threading.get_ident()}"

        def digest():
            memory = file.read_bytes()
            reply = {"sha256": hashlib.sha256(memory).hexdigest()}
            if vm["name"].startswith("isolated"):
                pages = (memory[start : start + PAGE] for start in range(0, len(memory), PAGE))
                reply["pages"] = [hashlib.sha256(p).digest()[:NAME_BYTES].hex() for p in pages]
            return reply

        self.call("vm export-image", vm["name"], file, patience=patience, digest=digest)
        file.unlink(missing_ok=True)

    def definitions(self):
        """{domain: [[host, whether it is persistent, whether it has autostart]]}, from libvirt."""
        found = {}
        for host in (host for host in self.layout()["hosts"] if "libvirt_uri" in host):
            line = ["virsh", "-c", host["libvirt_uri"], "list", "--all", "--name"]
            names, *subsets = (
                subprocess.check_output(line + only, text=True, timeout=120).split()
                for only in ([], ["--persistent"], ["--autostart"])
            )
            for name in names:
                found.setdefault(name, []).append([host["name"], *(name in s for s in subsets)])
        return found

    def start_stopped_domains(self):
        """As an administrator does after a loss of power, but on every host, of which one may obey."""
        names = {file.name.split(".")[0] for file in self.folder.glob("guests/linux*.jsonl")}
        for name in sorted(names - self.guest_processes().keys()):
            for host in self.layout()["hosts"]:
                begin, line = time.monotonic(), ["virsh", "-c", host["libvirt_uri"], "start", name]
                if subprocess.run(line, capture_output=True, timeout=120).returncode == 0:
                    call = dict(verb="virsh start", arguments=[name, host["name"]], begin=begin)
                    self.note("calls", dict(call, end=time.monotonic(), status=0, reply=None))

    def guest_processes(self):
        """{guest: [[host, pid]]}, from /proc."""
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            try:
                words = (entry / "cmdline").read_bytes().decode(errors="replace").split("\0")
            except OSError:
                continue
            if words[0].endswith("gangway-guest") and {"--host", "--spec"} <= set(words):
                spec = Path(words[words.index("--spec") + 1])
                if spec.parent == self.folder / "guests":
                    copy = [words[words.index("--host") + 1], int(entry.name)]
                    found.setdefault(spec.name.split(".")[0], []).append(copy)
            elif words[0].endswith("qemu-system-x86_64") and words[1:2] == ["-name"]:
                etc = entry / "root/etc/libvirt"
                with suppress(OSError):
                    if (etc / "lab-guests").readlink() == self.folder / "guests":
                        copy = [(etc / "lab-host").read_text(), int(entry.name)]
                        guest = words[2].removeprefix("guest=").partition(",")[0]
                        found.setdefault(guest, []).append(copy)
        return found
