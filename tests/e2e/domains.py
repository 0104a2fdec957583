"""Small domains with no operating system, which a test defines as an administrator would."""

import contextlib
import json
import os
import subprocess
import threading
import tomllib

import libvirt
from gangway_lab import tables
from harness import wait_for
from virt import Hosts, cluster, has_no_job, move_files

NOVA = "<metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>"
TPM = "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"


def xml(name, more="", devices=""):
    return f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
        <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>{more}
        <devices><memballoon model='none'/><controller type='usb' model='none'/>{devices}</devices>
        </domain>"""


def disk(path):
    return f"""<disk type='file'><driver name='qemu' type='raw'/><source file='{path}'/>
        <target dev='vda' bus='virtio'/></disk>"""


class Fleet(Hosts):
    """A lab whose hosts all have libvirt, and no guest yet."""

    def __init__(self, lab, hosts=(1, 2), tpms=False, guests=(), **libvirt):
        document = cluster(*guests, hosts=hosts, user="root")
        document["libvirt"] |= libvirt
        if not guests:
            del document["vms"]
        lab.up(document)
        super().__init__(lab)
        self.lab = lab
        self.wait_until_live()
        for host in self.uris if tpms else ():  # for the certificates of emulated TPMs
            folder = lab.layout.host(host).libvirt / "lib/swtpm-localca"
            folder.mkdir()
            os.chown(folder, os.stat("/var/lib/swtpm-localca").st_uid, 0)

    @classmethod
    def of(cls, lab):
        """For a lab that is up already."""
        fleet = cls.__new__(cls)
        Hosts.__init__(fleet, lab)
        fleet.lab = lab
        return fleet

    def start(self, host, name, more="", devices="", autostart=False):
        domain = self.connection(host).defineXML(xml(name, more, devices))
        domain.setAutostart(autostart)
        domain.create()
        return domain

    def running(self):
        """The host of each guest that Gangway lists as having a QEMU, which may be paused."""
        active = ("running", "suspended", "paused", "unknown")
        return {name: vm["host"] for name, vm in self.lab.vms().items() if vm["state"] in active}

    def wait_until_listed(self, expected):
        wait_for(lambda: self.running() == expected and len(self.lab.vms()) == len(expected))

    def configure(self, hosts, table, **keys):
        """Restarts those hosts' daemons with these settings."""
        for host in hosts:
            file = self.lab.layout.host(host).config
            config = tomllib.loads(file.read_text())
            config.setdefault(table, {}).update(keys)
            file.write_text(tables.dumps(config))
        self.restart(hosts)

    def restart(self, hosts):
        """Returns once those hosts' new daemons are at work."""
        for host in hosts:
            self.lab.command("strike", "kill", host)
        starts = lambda host: self.log(host).count("ready, with")
        before = {host: starts(host) for host in hosts if host in self.uris}
        self.lab.command("undo", "kill")
        wait_for(lambda: all(starts(host) > count for host, count in before.items()))
        self.wait_until_live(before)

    def wait_until_live(self, hosts=None):
        """A host stays listed as live for a while after its rack has lost its leader."""

        def live():
            status = json.loads(self.lab.gangway("status", "--json").stdout)
            led = {rack["name"] for rack in status["racks"] if rack["reachable"]}
            return {
                each["name"] for each in status["hosts"] if each["live"] and each["rack"] in led
            }

        wait_for(lambda: live() >= set(self.uris if hosts is None else hosts))

    def tpm_certificate(self, host, name):
        """A part of the certificate in that domain's TPM, with the key that no other TPM has."""
        tpms = self.lab.layout.host(host).libvirt / "lib/libvirt/swtpm"
        uuid = self.domain(host, name).UUIDString()
        state = (tpms / uuid / "tpm2/tpm2-00.permall").read_bytes()
        return state[state.index(b"swtpm-localca") :][:300]

    def end_holder(self, host, name):
        """Ends the job that a dead daemon has left on its spare copy, so that only the latch stays."""
        domain = libvirt.open(self.uris[host]).lookupByName(name)
        folder = self.lab.layout.host(host).libvirt_run / "libvirt/gangway"
        with open(folder / f"{domain.UUIDString()}.anchor", "r+b", buffering=0) as fifo:
            fifo.write(b"\n" * 64)  # bash drops a line that it has read after its time was up
        wait_for(lambda: has_no_job(domain))

    def cut_power(self, host, fault="power-loss", confirm=True):
        """`host` may be a rack, or a role such as the coordinator."""
        for struck in self.lab.command("strike", fault, host, *["--no-confirm"] * (not confirm)):
            self._connections.pop(struck, None)
            if not confirm:
                timer = threading.Timer(3, self._end_connections_to, [struck])
                timer.daemon = True
                timer.start()

    def _end_connections_to(self, host):
        """The other end of that host's move would wait 36 s for it, and then do the same."""
        with contextlib.suppress(OSError):  # the lab may have gone
            hosts = self.lab.hosts()
            if hosts[host]["pid"]:
                return
            kill = ["ss", "--kill", "--tcp", "state", "established", "dst", hosts[host]["address"]]
            for netns in {hosts[other]["netns"] for other in self.uris}:
                subprocess.run(["ip", "netns", "exec", netns, *kill], capture_output=True)

    def wait_until_at_rest(self, name, copy):
        """Returns the only host that has the domain, once no move is left to settle."""
        wait_for(lambda: not move_files(self.lab) and list(self.copies(name).values()) == [copy])
        (host,) = self.copies(name)
        return host

    def drain(self, *arguments, status=0):
        return self.lab.gangway("drain", *arguments, "--max-pause", "60s", status=status).stdout

    def log(self, host):
        return self.lab.layout.host(host).log.read_text()
