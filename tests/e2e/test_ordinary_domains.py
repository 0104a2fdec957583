"""Domains as virt-install makes them drain and drain back, with libvirt's default ownership."""

import subprocess
from pathlib import Path
from xml.etree import ElementTree

import libvirt
import pytest
from domains import TPM, Fleet
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import needs_root, wait_for
from virt import Copy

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
