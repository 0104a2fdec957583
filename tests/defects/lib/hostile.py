"""Shared by the scripts. They act only inside their own lab, on files that they
made.
"""

import contextlib
import os
import shutil
import sys
import tempfile
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gangway_lab.linux
from common import ask
from harness import Lab, execute, wait_for
from peer import Peer, Refusal, message_types

HOSTILE, VICTIM = "r01-h01", "r02-h01"
types = message_types()


def judge(main):
    """`main` returns whether the defect showed, and a line that says what happened."""
    try:
        showed, verdict = main()
    except BaseException:
        traceback.print_exc()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("DEFECT: " if showed else "OK: ") + verdict)
    sys.exit(int(bool(showed)))


def within(seconds, condition):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


@contextlib.contextmanager
def libvirt_lab(hosts=(1, 2), user="root", **libvirt):
    """Hosts with libvirt and no guest. `lab.layout.guests` is their shared storage."""
    from domains import Fleet
    from virt import Hosts, cluster

    document = cluster(hosts=hosts, user=user)
    del document["vms"]
    document["libvirt"] |= libvirt
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="f", dir=scratch)))
    lab.folder.chmod(0o755)
    try:
        execute("gangway-lab", "up", lab.write(document), "--dir", lab.layout.root)
        fleet = Fleet.__new__(Fleet)
        Hosts.__init__(fleet, lab)
        fleet.lab = lab
        yield lab, fleet
    finally:
        lab.down()
        if not os.environ.get("KEEP"):
            shutil.rmtree(lab.folder, ignore_errors=True)


def on_network_of(lab, host, work):
    def enter():
        if netns := lab.hosts()[host].get("netns"):
            with open(f"/run/netns/{netns}") as network:
                gangway_lab.linux.enter_network(network.fileno())
        return work()

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(enter).result()


def connect(lab, name, host):
    """To `host`, with the certificate of `name` alone."""
    return on_network_of(lab, "control-1", lambda: Peer(lab, name, host))


def local_file(lab, host, path):
    """A path under that host's own /var/lib."""
    file = lab.layout.host(host).libvirt / path.removeprefix("/var/")
    file.parent.mkdir(parents=True, exist_ok=True)
    return file


class HostileHost:
    """Stops that host's daemon, and calls the ledger in its place."""

    def __init__(self, lab, name=HOSTILE):
        self.lab, self.name, self.is_off = lab, name, False
        lab.command("strike", "kill", name)
        wait_for(lambda: not any(h["live"] for h in ask(lab, "host", "list") if h["name"] == name))
        self.ledger = connect(lab, name, "control-1")
        self.boot_id = self.ledger.call("CheckIn", "Registration")[0].host.boot_id

    def change(self, guest, **what):
        for tries_left in range(50, -1, -1):
            try:
                return self.ledger.call("ChangeGuest", "GuestReply", guest=guest, **what)[0].record
            except Refusal as refusal:
                if refusal.kind != 8 or not tries_left:  # 8: no answer yet
                    raise
                time.sleep(0.3)

    def take_up(
        self,
        guest,
        domain_uuid,
        xml,
        name=None,
        needs=(),
        memory=32 << 20,
        autostart=False,
        **labels,
    ):
        """Tells the ledger that this host runs such a domain. It does not."""
        saved = types["SavedDomain"](
            xml=xml.encode(), xml_bytes=len(xml.encode()), persistent=True, autostart=autostart
        )
        libvirt = {"uuid": domain_uuid, "name": name or guest, "needs": list(needs), "digest": 7}
        definition = {"name": guest, "memory_bytes": memory, "libvirt": libvirt, **labels}
        record = self.change(
            guest,
            take_up={
                "definition": definition,
                "saved": saved.SerializeToString(),
                "boot_id": self.boot_id,
            },
        )
        return self.report(record, "STARTED")

    def report(self, record, what):
        return self.change(
            record.definition.name,
            report={"what": what, "instance": record.instance, "boot_id": self.boot_id},
        )

    def kill(self, record):
        """Says that the domain has died. If the ledger does not take its word, the host loses power."""
        with contextlib.suppress(Refusal):
            record = self.report(record, "DIED")
        if record.owner == self.name and record.state == 0 and not self.is_off:
            self.is_off = True
            self.lab.command("strike", "power-loss", self.name)

    def plant(self, guest, domain_uuid, xml, beside, **more):
        """Has the coordinator restart this domain on the host that has the file `beside`. No drain is needed."""
        if self.is_off:  # what a host reports while it is known to be off is only forgotten
            self.lab.command("undo")
            wait_for(lambda: all(host["live"] for host in ask(self.lab, "host", "list")))
            self.__init__(self.lab, self.name)
        try:
            self.kill(self.take_up(guest, domain_uuid, xml, needs=[f"file {beside}"], **more))
        except Refusal as refusal:
            print(f"the ledger refused {guest}: {refusal}")

    def why_failed(self, guest):
        """As an administrator is told it, once another host has tried to start the domain."""
        self.outcome(guest)
        return self.lab.vms().get(guest, {}).get("last_error", "")

    def outcome(self, guest, seconds=40):
        """The record, as this host is shown it, once another host has tried to start the domain."""

        def settled():
            record = self.change(guest, confirm={})
            is_gone = not record.owner
            return (
                is_gone
                or record.owner != self.name
                and record.state in (0, 4)
                and record.starting == 0
            ) and [record]

        return (within(seconds, settled) or [self.change(guest, confirm={})])[0]


def domain_xml(name, domain_uuid, more="", devices="", mib=32):
    return f"""<domain type='qemu'><name>{name}</name><uuid>{domain_uuid}</uuid><memory unit='MiB'>{mib}</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>{more}
<devices><memballoon model='none'/><controller type='usb' model='none'/>{devices}</devices></domain>"""


def disk_xml(path, format="raw", more="", target="vda"):
    return f"""<disk type='file'><driver name='qemu' type='{format}'/><source file='{path}'/>
<target dev='{target}' bus='virtio'/>{more}</disk>"""


def new_uuid():
    return str(uuid.uuid4())


def qemu_of(lab, host, name):
    return int((lab.layout.host(host).libvirt_run / f"libvirt/qemu/{name}.pid").read_text())


def ram_of(pid, size):
    """The address of that QEMU's RAM."""
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        begin, end = (int(each, 16) for each in line.split()[0].split("-"))
        if end - begin == size and line.split()[1].startswith("rw-"):
            return begin
    raise LookupError("no RAM block")


def write_ram(pid, size, at, data):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        os.pwrite(memory.fileno(), data, ram_of(pid, size) + at)


def read_ram(pid, size, at, length):
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        return os.pread(memory.fileno(), length, ram_of(pid, size) + at)
