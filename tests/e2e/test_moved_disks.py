"""A moved domain's disks work as they did, where libvirt sets owners and QEMU is not root."""

import os
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import libvirt
import pytest
from domains import disk, xml
from gangway_lab import processes
from gangway_lab.libvirt_host import QEMU_USER_ID, virsh
from harness import needs_root, wait_for
from test_domain_owners import SOURCE, Guest, fleet_with_owners, restart_libvirtd
from virt import libvirtd_of, move_files

pytestmark = [needs_root, pytest.mark.long]

THERE = "r02-h01"
LABEL = "<seclabel model='dac' relabel='no'/>"
REQUEST = "urn:gangway:old-labels --live --key labels --set <remove/>"


def image(lab, name):
    """Only its owner can open it, and that is root."""
    path = lab.layout.guests / "nfs" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", path, "1M"], check=True)
    path.chmod(0o600)
    return path


def qcow2(path, label=""):
    return disk(path).replace("'raw'", "'qcow2'").replace(f"{path}'/>", f"{path}'>{label}</source>")


def move(lab, name):
    wait_for(lambda: name in lab.vms())
    lab.gangway("vm", "move", name, "--to", THERE, "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))


def test_a_move_leaves_no_label_and_no_lock(lab):
    fleet = fleet_with_owners(lab)
    here = fleet.connection(SOURCE)
    names = "plain", "moved-before", "labelled", "roots", "unasked", "transient"
    paths = {name: image(lab, name) for name in names}
    fleet.start(SOURCE, "plain", devices=qcow2(paths["plain"]))
    for name in names[1:]:
        paths[name].chmod(0o666)
        if name != "roots":  # no file of root's got the label
            os.chown(paths[name], QEMU_USER_ID, QEMU_USER_ID)
        more = ""
        if name != "transient":
            defined = xml(name, devices=qcow2(paths[name], LABEL * (name == "labelled")))
            more = f"<uuid>{here.defineXML(defined).UUIDString()}</uuid>"
        here.createXML(xml(name, more, qcow2(paths[name], LABEL)))
        if name != "unasked":
            virsh(lab.layout.host(SOURCE), "metadata", name, *REQUEST.split())

    for name in "labelled", "roots", "unasked":
        move(lab, name)
        assert LABEL in fleet.domain(THERE, name).XMLDesc()
    assert LABEL in fleet.domain(THERE, "labelled").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    move(lab, "transient")
    arrived = fleet.domain(THERE, "transient").XMLDesc()
    assert LABEL not in arrived and "old-labels" not in arrived

    for name in "plain", "moved-before":
        move(lab, name)
        assert f":{paths[name].stat().st_ino} 1 1\n" not in Path("/proc/locks").read_text()
        paths[name].chmod(0o600)
        copy = image(lab, f"{name}.copy")
        for command in (
            f"blockcopy {name} vda {copy} --format qcow2 --reuse-external --transient-job --finish",
            f"snapshot-create-as {name} before",
            f"save {name} {copy}.state",
            f"restore {copy}.state",
            f"destroy {name}",
            f"start {name}",
            f"snapshot-revert {name} before",
        ):
            virsh(lab.layout.host(THERE), *command.split())
        assert fleet.copy(THERE, name).state == "running"
        fleet.domain(THERE, name).destroy()
        assert paths[name].stat().st_uid == 0


def test_an_arriving_copy_that_libvirt_takes_for_a_crashed_domain_leaves_the_disk_alone(lab):
    """A libvirtd that is told to stop drops that copy's job, ends its QEMU, and may then hang."""
    fleet = fleet_with_owners(lab)
    guest = Guest(lab, fleet, "web")
    with guest.held("stopping") as drain:
        qemu, host = guest.qemu(at_source=False)
        lab.command("strike", "kill-libvirtd", host)
        processes.kill([qemu])
        run = lab.layout.host(host).libvirt_run / "libvirt"
        status = ElementTree.parse(run / "qemu/web.xml")
        status.getroot().remove(status.find("job"))
        status.write(run / "qemu/web.xml")
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: not (run / "qemu/web.xml").exists())
        guest.assert_kept_its_disk()
    assert drain.wait(300) == 0
    guest.assert_kept_its_disk()
    assert str(guest.disk) not in Path(f"/proc/{libvirtd_of(lab, host)}/mountinfo").read_text()
    for each in fleet.uris:
        marks = lab.layout.host(each).libvirt_run / "libvirt/gangway-spare"
        wait_for(lambda: not list(marks.glob("*")))


def test_a_host_whose_qemu_is_another_user_gets_no_domain_with_a_disk(lab):
    fleet = fleet_with_owners(lab)
    conf = lab.layout.host(THERE).libvirt / "etc/qemu.conf"
    conf.write_text(conf.read_text().replace('user = "libvirt-qemu"', 'user = "nobody"'))
    restart_libvirtd(lab, fleet, THERE)
    fleet.connection(THERE).getCapabilities()
    fleet.restart([THERE])
    guest = Guest(lab, fleet, "web")
    for options in ["--dry-run"], []:
        done = lab.gangway("vm", "move", "web", "--to", THERE, *options, status=3)
        assert "runs QEMU as user 65534" in " ".join((done.stdout + done.stderr).split())
    guest.assert_kept_its_disk()
