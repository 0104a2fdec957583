"""Where a lab keeps things, and where it finds the programs that it runs."""

import json
import os
import shutil
import sys
import zlib
from pathlib import Path

from . import scenario as scenarios
from .errors import BadInput

_LONGEST_SOCKET_PATH = 107


def program(name):
    """The one beside gangway-lab, or else the one on the PATH."""
    beside = Path(sys.argv[0]).resolve().with_name(name)
    return beside if beside.exists() else Path(shutil.which(name) or beside)


def guest_parts():
    """Where `make linux-guest` leaves the parts of the real guest."""
    return program("gangway-guest").parents[1] / "lib/gangway-lab"


def claim_directory(directory):
    """Makes it if need be, and removes the record of any earlier lab from it."""
    layout = Layout(directory)
    if layout.reaper_pid.exists():
        raise BadInput(
            f"a lab is up in {directory}; end it with `gangway-lab down --dir {directory}`"
        )
    directory.mkdir(parents=True, exist_ok=True)
    ours = [path for path in vars(layout).values() if path != layout.root and path.exists()]
    if ours and not layout.settings.exists():
        raise BadInput(f"the lab would overwrite {ours[0]}; give it a directory of its own")
    for path in ours:
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def write_json(file, value, **options):
    """Readers never see half of it."""
    partial = Path(f"{file}.partial")
    partial.write_text(json.dumps(value, **options) + "\n")
    os.replace(partial, file)


def read_lines(file):
    """The whole lines of a JSON Lines file that may be absent, or still being written."""
    try:
        lines = file.read_text().split("\n")[:-1]
    except FileNotFoundError:
        return []
    return [json.loads(line) for line in lines]


class HostFiles:
    def __init__(self, lab, name):
        self.home = lab.hosts / name
        self.config = self.home / "gangwayd.toml"
        self.log = self.home / "gangwayd.log"
        self.store_log = self.home / "store.log"
        self.arrivals = self.home / "arrivals"
        self.boot_id = self.home / "boot-id"
        self.slow_disk = self.home / "slow-disk"  # while it exists, syncs are slow
        self.data_dir = lab.disks / name
        self.disk_image = lab.disks / f"{name}.ext4"
        self.snapshot = lab.disks / f"{name}.snapshot"
        self.run_dir = lab.memory / name
        self.enter = self.home / "enter"  # runs a program as on this libvirt host
        self.libvirt = self.home / "libvirt"
        self.libvirt_run = lab.memory / f"{name}.run"
        self.libvirtd_log = self.home / "libvirtd.log"
        self._lab = lab

    def libvirt_uri(self):
        path = self.libvirt_run / "libvirt/libvirt-sock"
        if len(os.fsencode(path)) > _LONGEST_SOCKET_PATH:
            path = self._lab.shortcut() / path.relative_to(self._lab.memory)
        return f"qemu+unix:///system?socket={path}"


class Layout:
    """One lab's directory. All but `disks` and `memory` is the record that the audit reads."""

    def __init__(self, root):
        self.root = Path(root).resolve()
        self.scenario = self.root / "lab-scenario.toml"
        self.settings = self.root / "lab-settings.json"
        self.description = self.root / "lab.json"
        self.client_config = self.root / "client.toml"
        self.inner_client_config = self.root / "inner-client.toml"
        self.certificates = self.root / "certificates"
        self.definitions = self.root / "vms.toml"
        self.hosts = self.root / "hosts"
        self.guests = self.root / "guests"
        self.events = self.root / "events.jsonl"
        self.uplink_samples = self.root / "uplinks.samples"
        self.drain_reports = self.root / "drains"
        self.report = self.root / "lab-report.json"
        self.reaper_log = self.root / "reaper.log"
        self.reaper_pid = self.root / "reaper.pid"
        self.reaper_socket = self.root / "reaper.socket"
        self.disks = self.root / "disks"
        self.memory = self.root / "memory"

    def host(self, name):
        return HostFiles(self, name)

    def system_disk(self, name):
        """The files of that host's second disk, which has libvirt's folders."""
        return HostFiles(self, f"{name}.system")

    def images_disk(self, name):
        """The files of that host's disk for its domains' local disks."""
        return HostFiles(self, f"{name}.images")

    def disk_spec(self, guest, device):
        return self.guests / f"{guest}.{device}.json"

    def guest_spec(self, name):
        return self.guests / f"{name}.spec.json"

    def guest_log(self, name):
        return self.guests / f"{name}.jsonl"

    def guest_side_log(self, name):
        return self.guests / f"{name}.side"

    def guest_counter(self, name):
        return self.guests / f"{name}.counter"

    def guest_console(self, name):
        return self.guests / f"{name}.console"

    def guest_disk(self, name):
        return self.guests / f"{name}.disk"

    def guest_device(self, name):
        return self.memory / f"{name}.device"

    def guest_domain(self, name):
        return self.guests / f"{name}.xml"

    def guest_snapshot(self, name):
        return self.memory / f"{name}.snapshot"

    def network_names(self):
        """How the names of its namespaces and control groups begin."""
        return f"gangway-{zlib.crc32(os.fsencode(self.root)):08x}"

    def shortcut(self):
        """A link to `memory` that is short enough for a socket's name."""
        return Path("/run", self.network_names())

    def save_scenario(self, file, scenario, witness, **more):
        shutil.copyfile(file, self.scenario)
        images_in = str(Path(file).absolute().parent)
        write_json(
            self.settings,
            {"seed": scenario.seed, "witness": witness, "images_in": images_in, **more},
        )

    def load_settings(self):
        return json.loads(self.settings.read_text())

    def load_scenario(self):
        settings = self.load_settings()
        return scenarios.load(self.scenario, settings["images_in"], needs_drain=False).with_seed(
            settings["seed"]
        )

    def load_drain_reports(self):
        """A drain that did not end leaves its file empty."""
        texts = [file.read_text() for file in sorted(self.drain_reports.glob("*.json"))]
        return [json.loads(text) for text in texts if text]
