"""Domains whose disks are their hosts' own. Each guest writes all the time, and checks its disk."""

import contextlib
import struct
import time
from pathlib import Path

import libvirt
from disk_jobs import disk_xml, sh
from domains import xml
from gangway_lab import linux
from virt import Hosts

from .client import now, thread
from .stagings import Stagings

IMAGES = Path("/var/lib/libvirt/images")
BLOCKS, STRIDE, BLOCK_BYTES = 256, 5, 4096  # a guest comes round in 14 s
COUNTS_AT = 0x500


def block(number: int, salt: int) -> bytes:
    words = [number]
    while len(words) < BLOCK_BYTES // 4:
        words.append((words[-1] * 69069 + salt) % 2**32)
    return struct.pack(f"<{len(words)}I", *words)


def make_disk(path: Path, salt: int) -> None:
    """It has the guest, and its first lap."""
    symbols = dict(BLOCKS=BLOCKS, STRIDE=STRIDE, SALT=salt)
    source, made = Path(__file__).with_name("ring_writer.s"), path.with_suffix(".o")
    sh("as", "--32", *(f"--defsym={k}={v}" for k, v in symbols.items()), "-o", made, source)
    sh("ld", "-m", "elf_i386", "--oformat=binary", "-Ttext=0x7c00", "-o", path, made)
    made.unlink()
    with path.open("r+b") as file:
        file.truncate(16 << 20)
        for number in range(1, BLOCKS + 1):
            file.seek((1 + number % BLOCKS * STRIDE) * BLOCK_BYTES)
            file.write(block(number, salt))


class LocalDisks(Stagings):
    HOSTS = (2, 2)
    NAMES = [f"dom-{n}" for n in range(1, 7)]
    OWNERS_CHANGE = ("state",)  # libvirt does not sync an edit, so a loss of power would undo it
    MBPS = 30

    @classmethod
    def document(cls, folder: Path, seed: int) -> dict:
        document = super().document(folder, seed)
        document["libvirt"]["system_disk"] = True
        return document

    def images(self, host: str) -> Path:
        return self.lab.layout.host(host).libvirt / "lib/libvirt/images"

    def definition(self, n: int, name: str) -> str:
        """Two have raw files. The others have overlays on one base, and so write the same blocks."""
        host, form = f"r01-h0{1 + n % 2}", "raw" if n < 2 else "qcow2"
        self.salts[name] = salt = 2 * (self.seed + min(n, 2)) + 1
        if not (raw := self.images(host) / (name if n < 2 else "base")).exists():
            make_disk(raw, salt)
        if form == "qcow2":
            create = ["qemu-img", "create", "-f", form, "-b", IMAGES / "base", "-F", "raw"]
            linux.tool(self.lab.layout.host(host).enter, *create, IMAGES / name)
        return xml(name, devices=disk_xml(IMAGES / name, form, "cache='none'" * (n % 2)))

    def prepare(self) -> None:
        self.salts: dict[str, int] = {}
        self.r["writes"] = {name: [] for name in self.NAMES}
        for host in Hosts(self.lab).uris:
            self.images(host).mkdir(parents=True, exist_ok=True)
        super().prepare()
        sh("sync", "--file-system", *map(self.images, self.uris))
        self.threads += [thread(self.watch_writes, name) for name in self.NAMES]

    def watch_writes(self, name: str) -> None:
        """Notes (when, host, the last confirmed number, wrong blocks, failed requests)."""
        hosts = Hosts(self.lab)
        while not self.over.wait(0.25):
            for host, copy in hosts.copies(name).items():
                if copy.state == "running":
                    with contextlib.suppress(libvirt.libvirtError):
                        domain = hosts.domain(host, name)
                        memory = domain.memoryPeek(COUNTS_AT, 16, libvirt.VIR_MEMORY_PHYSICAL)
                        *counts, salt = struct.unpack("<4I", memory)
                        if salt == self.salts[name]:
                            self.r["writes"][name].append([now(), host, *counts])

    def inventory(self) -> dict:
        files = {host: sorted(f.name for f in self.images(host).iterdir()) for host in self.uris}
        return super().inventory() | dict(files=files)

    def drain_after_a_staging(self) -> None:
        for faults in (0, 2):
            rack = self.fullest()
            self.stage(rack, mbps=self.MBPS)
            drain = self.begin_drain([rack], self.MBPS)
            self.storm(faults, sorted(self.uris), ["kill", "power-loss"], gap=2)
            self.await_drain(drain)
            self.cordon([rack], False)

    def faults_at_handovers(self) -> None:
        """Each strikes an end of a move soon after its guest has been paused."""

        def meanwhile(_: str) -> None:
            hosts, deadline = Hosts(self.lab), now() + 20
            while now() < deadline:
                for name in self.NAMES:
                    copies = hosts.copies(name)
                    if [copy.state for copy in copies.values()] == ["paused"] * 2:
                        time.sleep(self.random.uniform(0, 0.2))
                        do = self.random.choice(["power-loss", "power-loss", "kill", "partition"])
                        for host in self.random.sample(sorted(copies), self.random.randint(1, 2)):
                            self.strike(do, host, self.random.uniform(1, 5))
                        return
                time.sleep(0.01)

        self.to_and_fro(meanwhile)

    def last_lap(self) -> None:
        """Every guest runs until it has checked all of its disk."""
        self.all_running()
        began = now()

        def lagging() -> list[str]:
            since = {
                n: [w[2] for w in rows if w[0] > began] for n, rows in self.r["writes"].items()
            }
            return [n for n, seen in since.items() if not seen or seen[-1] < seen[0] + BLOCKS]

        self.soon(90, lambda: not lagging())
        self.expect("Q3", "the guests that do not come round their disks", [], lagging())
