"""A shut-off domain with files in its host's own /var/lib/libvirt/images."""

import hashlib
import json
import os
import random
import stat
import subprocess
import threading
from pathlib import Path

from domains import Fleet, disk, xml
from gangway_lab import arrivals, linux
from harness import wait_for
from libvirt_relay import relay_calls
from virt import libvirtd_of, move_files

SOURCE, DESTINATION, THIRD = "r01-h01", "r02-h01", "r02-h02"
IMAGES, MIB = Path("/var/lib/libvirt/images"), 1 << 20
WRITTEN, READ = ["db.qcow2", "db/data.raw"], ["base.raw", "middle.qcow2"]


def drive(name, target="vda", form="raw", more=""):
    text = disk(IMAGES / name).replace("vda", target).replace("'raw'", f"'{form}'")
    return text.replace("</disk>", f"{more}</disk>")


def cdrom(name):
    return f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
        <source file='{IMAGES / name}'/><target dev='hdc' bus='ide'/><readonly/></disk>"""


class LocalFleet(Fleet):
    """Each host has a disk of its own, which drops unsynced writes if it loses power."""

    def __init__(self, lab, hosts=(1, 1), **libvirt):
        super().__init__(lab, hosts, system_disk=True, **libvirt)
        for host in self.uris:
            self.images(host).mkdir(parents=True, exist_ok=True)
        self.sync()

    def images(self, host):
        return self.lab.layout.host(host).libvirt / "lib/libvirt/images"

    def sync(self):
        for host in self.uris:
            subprocess.run(["sync", "--file-system", self.images(host)], check=True)

    def tool(self, host, *command):
        return linux.tool(self.lab.layout.host(host).enter, *command)

    def bind(self, host, folder, point):
        """As a line of its fstab. Each of its programs has a mount namespace of its own."""
        enter, mount = self.lab.layout.host(host).enter, f"mount -n --bind {folder} {point}"
        enter.write_text(enter.read_text().replace('exec "$@"', f'{mount}\nexec "$@"'))
        for pid in libvirtd_of(self.lab, host), self.lab.hosts()[host]["pid"]:
            subprocess.run(["nsenter", "-m", "-t", str(pid), *mount.split()], check=True)

    def raw(self, name, size=MIB, data=((0, MIB),), host=SOURCE, seed=None):
        """`data` are pairs of an offset and a length. The rest is holes."""
        path, content = self.images(host) / name, random.Random(seed or name)
        path.parent.mkdir(exist_ok=True)
        with open(path, "wb") as file:
            file.truncate(size)
            for at, length in data:
                os.pwrite(file.fileno(), content.randbytes(length), at)
        return path

    def overlay(self, name, base, form, *options, host=SOURCE):
        create = ["qemu-img", "create", "-f", "qcow2", "-b", base, "-F", form, *options]
        self.tool(host, *create, IMAGES / name, "64M")

    def write(self, host, name, pattern, at="3M", form="qcow2"):
        self.tool(host, "qemu-io", "-f", form, "-c", f"write -P {pattern} {at} 96k", IMAGES / name)

    def define(self, name, devices, host=SOURCE):
        return self.connection(host).defineXML(xml(name, devices=devices))

    def define_db(self, data_bytes=MIB):
        """It has a chain of three, and a sparse raw file of an odd size. Returns their content."""
        self.raw("base.raw", 64 * MIB, [(0, 2 * MIB), (40 * MIB, 4096)])
        self.overlay("middle.qcow2", IMAGES / "base.raw", "raw")
        self.write(SOURCE, "middle.qcow2", 1, "1M")
        self.overlay("db.qcow2", "middle.qcow2", "qcow2")
        self.write(SOURCE, "db.qcow2", 2)
        size = 100 * MIB + 1536
        self.raw("db/data.raw", size, [(4096, data_bytes), (size - 700, 700)]).chmod(0o640)
        os.chown(self.images(SOURCE) / "db/data.raw", 1234, 4321)
        self.define("db", drive("db.qcow2", form="qcow2") + drive("db/data.raw", "vdb"))
        self.sync()
        return self.content(SOURCE)

    def names(self, host):
        files = (path for path in self.images(host).rglob("*") if not path.is_dir())
        return sorted(str(path.relative_to(self.images(host))) for path in files)

    def hidden(self, host, ending=""):
        return [name for name in self.names(host) if ".gangway" in name and name.endswith(ending)]

    def digest(self, host, name):
        with open(self.images(host) / name, "rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()

    def content(self, host):
        """Of the files that are not hidden."""
        names = set(self.names(host)) - set(self.hidden(host))
        return {name: self.digest(host, name) for name in names}

    def unnamed_files(self, host):
        """Those that its daemon is filling."""
        found = []
        for link in Path(f"/proc/{self.lab.hosts()[host]['pid']}/fd").iterdir():
            try:
                if ".hint" in os.readlink(link) and link.lstat().st_mode & stat.S_IWUSR:
                    found.append(link.stat())
            except FileNotFoundError:
                pass
        return found

    def crossed_to(self, host):
        """The bytes of local files, on the wire."""
        batches = arrivals.read(self.lab.layout.host(host).arrivals, host)
        return sum(batch.wire_bytes for batch in batches if batch.disk_calls)

    def move(self, place="r01", *options, status=0):
        """Returns the report's entries for shut-off domains, by name."""
        report = self.drain(place, "--move-definitions", "--json", *options, status=status)
        return {each["guest"]: each for each in json.loads(report)["definitions"]}

    def hold(self, host, condition):
        """Holds that daemon's calls of libvirt, from the first for which condition(procedure)."""
        reached, released = threading.Event(), threading.Event()

        def wait(procedure, message):
            if not released.is_set() and (reached.is_set() or condition(procedure)):
                reached.set()
                released.wait()
            return message

        relay_calls(self.lab, self, host, wait)
        config = self.lab.layout.host(host).config  # the relay does not outlast a loss of power
        relay = "qemu+unix:///system?socket=/run/relay"
        config.write_text(config.read_text().replace(relay, "qemu:///system"))
        return reached, released

    def assert_whole_on_one_host(self, content):
        """Returns that host."""
        wait_for(lambda: not move_files(self.lab))
        wait_for(lambda: not any(self.hidden(host, ".hint") for host in self.uris))
        (keeper,) = self.copies("db")
        assert self.content(keeper) == content and not self.hidden(keeper)
        for other in set(self.uris) - {keeper}:
            assert not set(WRITTEN) & set(self.names(other)) and not self.hidden(other, ".moving")
            assert self.content(other).items() <= content.items()
        self.domain(keeper, "db").create()
        self.domain(keeper, "db").destroy()
        return keeper
