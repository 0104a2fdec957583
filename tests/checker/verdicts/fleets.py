"""Domains that write to their disks and check them, owners who also take snapshots, run block
jobs, save and tune them, and hosts that stay off for a while."""

import contextlib
import json
import random
import re
import time

import libvirt
from disk_jobs import counts, disk_xml, sh, writer_image
from domains import xml
from virt import Hosts, qemu_processes

from .client import CONTROL, now
from .owners import Domains

BOTH = ["--live", "--config"]
PATTERNS = {
    "top": r"<source file='[^']*/(\d+)\.qcow2'",
    "medium": r"<source file='[^']*/(\d+)\.iso'",
    "iops": r"<total_iops_sec>(\d+)",
}


class Fleets(Domains):
    def folder(self, name):
        return self.lab.layout.guests / "images" / name

    def medium(self, name, n):
        (file := self.folder(name) / f"{n}.iso").write_bytes(bytes(1 << 16))
        return file

    def definition(self, n, name):
        image = writer_image(self.folder(name) / "0.qcow2", "qcow2")
        drive = f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
            <source file='{self.medium(name, 0)}'/><target dev='hdc' bus='ide'/></disk>"""
        return xml(name, devices=disk_xml(image, "qcow2") + drive)

    def prepare(self):
        self.quiet.set()
        super().prepare()
        for first in self.r["domains"].values():
            first.update(top="0", medium="0", iops="")

    def more_properties(self, definition, live):
        return {
            prefix + what: (re.findall(pattern, text) or [""])[0]
            for prefix, text in (("", definition), ("live_", live))
            for what, pattern in PATTERNS.items()
        }

    def migration(self, name, to):
        what, value, words = super().migration(name, to)
        return what, value, [*words, "--unsafe"]  # libvirt does not see that the disks are shared

    def chain(self, name, top):
        image = self.folder(name) / f"{top}.qcow2"
        layers = json.loads(sh("qemu-img", "info", "-U", "--backing-chain", "--output=json", image))
        return [re.search(r"(\d+)\.qcow2$", layer["filename"])[1] for layer in layers]

    def owner(self, name):
        hosts, plainly = Hosts(self.lab), super().owner(name)

        def act():
            copies = hosts.copies(name)
            if random.random() < 0.4 or [copy.state for copy in copies.values()] != ["running"]:
                return plainly()
            (host,) = copies
            with contextlib.suppress(libvirt.libvirtError):
                live = hosts.domain(host, name).XMLDesc()
                if "<mirror" in live:  # a fault has cut its command short
                    return self.virsh(host, "blockjob", name, "vda", "--abort")
                self.change(
                    name, host, self.chain(name, self.more_properties("", live)["live_top"])
                )

        return act

    def change(self, name, host, chain):
        n = str(next(self.numbers))
        new, pivot = self.folder(name) / f"{n}.qcow2", ["--wait", "--pivot"]
        snapshot = ["--disk-only", "--no-metadata", "--diskspec", f"vda,file={new}"]
        choices = [
            ("top", n, ["snapshot-create-as", name, *snapshot]),
            ("top", n, ["snapshot-create-as", name, *snapshot]),
            ("top", n, ["blockcopy", name, "vda", str(new), "--transient-job", *pivot]),
            ("medium", n, ["change-media", name, "hdc", str(self.medium(name, n)), *BOTH]),
            ("iops", f"{n}000", ["blkdeviotune", name, "vda", f"--total-iops-sec={n}000", *BOTH]),
            ("state", "shut off", ["managedsave", name]),
            ("boot", n, ["reset", name]),
        ]
        if len(chain) > 1:
            choices += [("top", chain[-1], ["blockcommit", name, "vda", "--active", *pivot])] * 3
            choices += [("chain", n, ["blockpull", name, "vda", "--wait"])]
        what, value, words = random.choice(choices)
        if self.act(name, host, what, value, words) and what == "top":
            used = self.chain(name, value)
            for file in self.folder(name).glob("*.qcow2"):
                if file.stem not in used:
                    file.unlink()

    def hush(self):
        """Returns once every owner's command has ended."""
        self.quiet.set()
        began = now()
        while any(since < began for since in list(self.steps.values())):
            time.sleep(0.05)

    def rest(self):
        super().rest()
        hosts = Hosts(self.lab)
        for name, found in self.r["rests"][-1]["libvirt"].items():
            for host in found["qemus"]:
                with contextlib.suppress(libvirt.libvirtError):
                    written, wrong, failed = counts(hosts.domain(host, name))
                    self.saw("writer", guest=name, written=written, wrong=wrong, failed=failed)

    def outage(self):
        """The busiest host goes off soon after its owners' last change, and stays off."""
        self.hush()
        time.sleep(self.random.uniform(1, 2))
        places = {name: set(qemu_processes(self.lab, name).values()) for name in self.NAMES}
        host = max(self.uris, key=lambda host: sum(host in each for each in places.values()))
        self.strike("power-loss", host)
        if self.random.random() < 0.3:
            self.strike("kill", self.random.choice(["coordinator", *CONTROL]), 3)
        time.sleep(15)  # in which nothing may boot its domains
        self.quiet.clear()
        time.sleep(3)
        self.lab.command("undo")

    def lasting_outages(self):
        for _ in range(3):
            time.sleep(12)
            self.outage()

    def outages_in_drains(self):
        def meanwhile(_):
            time.sleep(self.random.uniform(0, 6))
            self.outage()

        self.to_and_fro(meanwhile)
