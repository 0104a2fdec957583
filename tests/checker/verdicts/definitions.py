"""Drains with `--move-definitions`, of domains that can move so and of some that cannot."""

import contextlib
import hashlib
import os
import time

import libvirt
from domains import TPM, disk, xml
from test_domain_definitions import UEFI
from test_domain_firmware import variables_on, with_a_variable
from virt import Hosts, move_files

from .rolls import LIMITS, ThreeRacks

MOVABLE, STAYING = ("uefi", "plain"), ("saved", "local")


class Definitions(ThreeRacks):
    def prepare(self):
        super().prepare()
        home = "r01-h01"
        for host in self.uris:
            (folder := self.var_lib(host) / "swtpm-localca").mkdir()
            os.chown(folder, os.stat("/var/lib/swtpm-localca").st_uid, 0)
            (self.var_lib(host) / "libvirt/image").write_bytes(bytes(1 << 16))
        define = Hosts(self.lab).connection(home).defineXML
        define(xml("plain", "<title>as it was</title>"))
        define(xml("local", devices=disk("/var/lib/libvirt/image")))
        (saved := define(xml("saved"))).create()
        saved.managedSave()
        variables_on(self.lab, home).parent.mkdir(parents=True, exist_ok=True)
        uefi = define(xml("uefi", devices=TPM).replace("</os>", UEFI))
        uefi.setAutostart(True)
        uefi.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)  # which makes its TPM
        uefi.destroy()
        variables_on(self.lab, home).write_bytes(with_a_variable())

    def var_lib(self, host):
        return self.lab.layout.host(host).libvirt / "lib"

    def describe(self, hosts, host, name):
        domain = hosts.domain(host, name)
        files = dict(tpm=self.var_lib(host) / f"libvirt/swtpm/{domain.UUIDString()}")
        files["tpm"] /= "tpm2/tpm2-00.permall"
        if name == "uefi":
            files["variables"] = variables_on(self.lab, host)
        parts = dict(xml=domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE).encode())
        for what, file in files.items():
            with contextlib.suppress(FileNotFoundError):
                parts[what] = file.read_bytes()
        return {what: hashlib.sha256(data).hexdigest()[:16] for what, data in parts.items()}

    def census(self):
        hosts = Hosts(self.lab)
        return {
            name: {
                host: vars(copy) | self.describe(hosts, host, name)
                for host, copy in hosts.copies(name).items()
            }
            for name in MOVABLE + STAYING
        }

    def drain_definitions(self, faults):
        before = self.census()
        self.drained.add(rack := self.r["racks"][min(before["uefi"])])
        storm = self.upset(faults)
        time.sleep(2 * bool(faults))
        words = ["drain", rack, "--move-definitions", *LIMITS]
        call = self.cli("drain", *words, places=[rack], cap=self.r["cap"], to=[])
        storm.join()
        self.rest()
        self.soon(60, lambda: not move_files(self.lab))
        self.saw("definitions", call=call, staying=STAYING, before=before, after=self.census())

    def definitions_beside_owners(self):
        for _ in range(3):
            self.quiet.clear()
            time.sleep(6)
            self.drain_definitions(faults=0)

    def definitions_in_a_storm(self):
        """Without the owners, whose edits may then be lost (docs/known-issues.md)."""
        self.rest()
        for _ in range(3):
            self.drain_definitions(faults=3)
