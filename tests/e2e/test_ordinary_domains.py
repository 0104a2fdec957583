"""Domains as virt-install makes them drain and drain back, with libvirt's default ownership."""

import json
import struct
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import libvirt
import pytest
from domains import TPM, Fleet
from gangway_lab.libvirt_host import QEMU_USER_ID, virsh
from harness import needs_root, wait_for
from test_domain_arrivals import drain_held
from test_domain_unsettled import start_when_settled
from virt import Copy, has_no_job, move_files

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"


def ordinary_fleet(lab):
    fleet = Fleet(lab, hosts=(2, 2), user="libvirt-qemu", ownership=True, tpms=True)
    if 'user = "root"' in (lab.layout.host(SOURCE).libvirt / "etc/qemu.conf").read_text():
        pytest.skip("QEMU's user cannot reach the lab's folders")
    return fleet


class Ordinary:
    """It has UEFI, a TPM, a backing chain, a channel for a guest agent, and a balloon."""

    def __init__(self, fleet, name, folder="nfs"):
        self.fleet, self.name = fleet, name
        self.folder = fleet.lab.layout.guests / folder
        self.folder.mkdir(parents=True, exist_ok=True)
        chain = [self.folder / f"{name}-{layer}.qcow2" for layer in ("base", "middle", "top")]
        for below, image in zip([None, *chain], chain):
            backing = ["-F", "qcow2", "-b", below] if below else []
            subprocess.run(
                ["qemu-img", "create", "-qf", "qcow2", *backing, image, "1M"], check=True
            )
            image.chmod(0o600)
        made = (Path(__file__).parent / "virt-install.xml").read_text()
        definition = ElementTree.fromstring(made.replace("/mnt/shared/image", str(chain[-1])))
        definition.remove(definition.find("uuid"))
        definition.find("name").text = name
        definition.find("memory").text = definition.find("currentMemory").text = str(128 << 10)
        devices = definition.find("devices")
        devices[:] = [each for each in devices if "spice" not in each.get("type", "")]
        devices.append(ElementTree.fromstring(TPM))
        fleet.connection(SOURCE).defineXML(ElementTree.tostring(definition, "unicode")).create()
        wait_for(lambda: fleet.running().get(name) == SOURCE)

    def host(self):
        return self.fleet.lab.vms()[self.name]["host"]

    def domain(self):
        return self.fleet.domain(self.host(), self.name)

    def certificate(self):
        return self.fleet.tpm_certificate(self.host(), self.name)

    def assert_is(self, rack, state):
        host = self.host()
        assert host.startswith(rack)
        wait_for(lambda: self.fleet.copies(self.name) == {host: Copy(state, True, False)})
        for source in ElementTree.fromstring(self.domain().XMLDesc()).iterfind(".//disk//source"):
            assert Path(source.get("file")).stat().st_uid == QEMU_USER_ID
        assert "seclabel model" not in self.domain().XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)


def drain(fleet, rack, back_to):
    fleet.lab.gangway("uncordon", back_to)
    fleet.drain(rack)


def test_they_drain_and_drain_back(lab):
    fleet = ordinary_fleet(lab)
    running, suspended = Ordinary(fleet, "running"), Ordinary(fleet, "suspended")
    certificates = running.certificate(), suspended.certificate()
    suspended.domain().suspend()
    for here, there in ("r01", "r02"), ("r02", "r01"):
        drain(fleet, here, there)
        running.assert_is(there, "running")
        suspended.assert_is(there, "paused")
        assert (running.certificate(), suspended.certificate()) == certificates
    suspended.domain().resume()

    running.domain().destroy()
    host = next(iter(fleet.copies("running")))
    fleet.domain(host, "running").create()
    wait_for(lambda: fleet.running().get("running") == host)
    assert running.certificate() == certificates[0]


@pytest.mark.parametrize("folder", ["nfs", "other"])
def test_a_moved_domains_disk_can_be_snapshotted_committed_and_copied(lab, folder):
    fleet = ordinary_fleet(lab)
    guest = Ordinary(fleet, "web", folder)
    fleet.drain("r01")
    guest.assert_is("r02", "running")

    def pivot():
        is_ready = lambda: "ready='yes'" in guest.domain().XMLDesc()
        wait_for(is_ready)
        guest.domain().blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)

    def snapshot(name):
        disk = f"<disk name='vda'><source file='{guest.folder / name}'/></disk>"
        guest.domain().snapshotCreateXML(
            f"<domainsnapshot><disks>{disk}</disks></domainsnapshot>",
            libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
        )

    # As a backup does.
    snapshot("during-backup")
    active = libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE
    guest.domain().blockCommit(
        "vda", None, None, 0, active | libvirt.VIR_DOMAIN_BLOCK_COMMIT_SHALLOW
    )
    pivot()
    guest.assert_is("r02", "running")
    snapshot("kept")
    drain(fleet, "r02", "r01")
    guest.assert_is("r01", "running")

    guest.domain().blockCommit("vda", None, None, 0, active)
    pivot()
    guest.assert_is("r01", "running")
    drain(fleet, "r01", "r02")
    copy = f"<disk type='file'><source file='{guest.folder}/copy'/><driver type='qcow2'/></disk>"
    guest.domain().blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    pivot()
    guest.assert_is("r02", "running")
    drain(fleet, "r02", "r01")
    guest.assert_is("r01", "running")


class Installed(Ordinary):
    """It also has a boot entry of its own, and heeds the lab's breakpoints."""

    ENTRY = "OwnBootEntry\0".encode("utf-16-le")

    def __init__(self, fleet, name):
        layout = fleet.lab.layout
        layout.guests.mkdir(exist_ok=True)
        layout.guest_log(name).touch()
        layout.guest_log(name).chmod(0o666)
        spec = {"seed": 1, "name": name, "number": 1, "vms": {"name": name, "memory": 32 << 20}}
        layout.guest_spec(name).write_text(json.dumps(spec | {"log": str(layout.guest_log(name))}))
        super().__init__(fleet, name)
        self.top = self.folder / f"{name}-top.qcow2"
        self.own_certificate = self.certificate()
        domain = self.domain()
        domain.destroy()
        domain.createWithFlags(
            libvirt.VIR_DOMAIN_START_PAUSED | libvirt.VIR_DOMAIN_START_RESET_NVRAM
        )
        domain.destroy()
        store, at = bytearray(self.variables(SOURCE).read_bytes()), 0x64
        while store[at : at + 2] == b"\xaa\x55":
            at = (at + 60 + sum(struct.unpack_from("<II", store, at + 36)) + 3) & ~3
        header = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(self.ENTRY), 1, b"g" * 16)
        variable = header + self.ENTRY + b"1"
        store[at : at + len(variable)] = variable
        self.variables(SOURCE).write_bytes(store)
        subprocess.run(["sync", "--file-system", self.variables(SOURCE)], check=True)
        fleet.wait_until_listed({})
        domain.create()
        fleet.wait_until_listed({name: SOURCE})

    def variables(self, host):
        libvirts = self.fleet.lab.layout.host(host).libvirt
        return libvirts / f"lib/libvirt/qemu/nvram/{self.name}_VARS.fd"

    def assert_is_whole(self):
        """Returns its host."""
        host = self.fleet.wait_until_at_rest(self.name, Copy("running", True, False))
        assert self.ENTRY in self.variables(host).read_bytes()
        assert self.fleet.tpm_certificate(host, self.name) == self.own_certificate
        self.fleet.wait_until_listed({self.name: host})
        self.assert_is(host, "running")
        return host


def take_path(path, lab, fleet, guest):
    """Leaves the domain running."""
    if path in ("live", "suspended", "shut off"):
        if path != "live":
            guest.domain().suspend() if path == "suspended" else guest.domain().destroy()
        if path == "shut off":
            fleet.wait_until_listed({})
        fleet.drain("r01", "--move-definitions")
        wait_for(lambda: not move_files(lab))
        (host,) = fleet.copies("web")
        assert host.startswith("r02")
    else:
        moment = "committed" if path == "returned" else "paused"
        with drain_held(lab, "web", moment) as (running, _, destination):
            lost = destination if path == "returned" else SOURCE
            fleet.cut_power(lost)
        running.wait(300)
        settle = "vm", "settle", "web", "--disk", f"vda={guest.top}", "--on"
        if path == "returned":
            lab.gangway(*settle, SOURCE)
        else:  # only the lost host has its TPM and its variables
            wait_for(lambda: destination not in move_files(lab))
            assert "has a TPM" in lab.gangway(*settle, destination, status=1).stderr
        lab.command("undo")
        fleet.wait_for_libvirtd(lost)
        fleet.wait_until_live()
        wait_for(lambda: not move_files(lab))
        host = SOURCE
    domain = fleet.domain(host, "web")
    if path == "suspended":
        domain.resume()
    elif path != "live":
        start_when_settled(domain)


@pytest.mark.parametrize("path", ["live", "suspended", "shut off", "returned", "stranded"])
def test_it_is_whole_and_usable_after_each_path(lab, path):
    fleet = ordinary_fleet(lab)
    guest = Installed(fleet, "web")
    take_path(path, lab, fleet, guest)
    host = guest.assert_is_whole()
    run = lambda command: virsh(lab.layout.host(host), *command.split())
    folder = guest.folder
    (lab.folder / "backup.xml").write_text(
        f"<domainbackup><disks><disk name='vda' type='file'><target file='{folder}/backup'/>"
        "</disk></disks></domainbackup>"
    )
    overlay = f"--diskspec vda,file={folder}/overlay"
    # No snapshot of a UEFI domain can be reverted to before libvirt 9.9.
    if fleet.connection(host).getLibVersion() >= 9_009_000:
        run(f"snapshot-create-as web before --memspec file={folder}/memory {overlay}")
        run("snapshot-revert web before")
        run("snapshot-delete web before")
    else:
        run(f"snapshot-create-as web before --disk-only --no-metadata {overlay}")
        run("blockcommit web vda --shallow --pivot")
    run(f"blockcopy web vda {folder}/copy --format qcow2 --transient-job --finish")
    run(f"backup-begin web {lab.folder}/backup.xml")
    wait_for(lambda: has_no_job(fleet.domain(host, "web")))
    done = fleet.domain(host, "web").jobStats(libvirt.VIR_DOMAIN_JOB_STATS_COMPLETED)
    assert done["type"] == libvirt.VIR_DOMAIN_JOB_COMPLETED
    run(f"save web {folder}/state")
    run(f"restore {folder}/state")
    assert guest.assert_is_whole() == host

    other = "r01" if host.startswith("r02") else "r02"
    drain(fleet, host[:3], other)
    host = guest.assert_is_whole()
    assert host.startswith(other)
    run("destroy web")
    run("start web")
    assert guest.assert_is_whole() == host
