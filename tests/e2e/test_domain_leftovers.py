"""The links and mounts with which a move guards a domain's disks do no harm afterwards."""

import os
import subprocess
from pathlib import Path

import pytest
from domains import Fleet, disk, xml
from gangway_lab import processes
from harness import needs_root, wait_for
from last_rounds import SOURCE, Guest, destroy_in_its_move, in_last_rounds, patient_fleet
from test_domain_images import drain_held, replace, writes_to
from test_domain_owners import Guest as OwnedGuest
from test_domain_owners import fleet_with_owners, restart_libvirtd
from test_held_copies import empty_run_dir, resumes_on, root_arrived
from virt import libvirtd_of

pytestmark = [needs_root, pytest.mark.long]


def mounts_of(pid):
    return Path(f"/proc/{pid}/mountinfo").read_text()


def mount_as_under_systemd(lab, fleet, host):
    """The daemon has libvirtd's mounts, and those propagate to each QEMU's own namespace."""
    files = lab.layout.host(host)
    conf = files.libvirt / "etc/qemu.conf"
    conf.write_text(conf.read_text().replace("namespaces = []", 'namespaces = ["mount"]'))
    restart_libvirtd(lab, fleet, host)
    enter = f"nsenter --mount --uts --target {libvirtd_of(lab, host)}"
    subprocess.run([*enter.split(), "mount", "-n", "--make-rshared", "/"], check=True)
    files.enter.write_text(f'#!/bin/sh\nexec {enter} "$@"\n')
    fleet.configure([host], "guests")


@pytest.mark.parametrize("as_under_systemd", [False, True])
def test_no_disk_stays_read_only_after_an_abort_though_run_dir_was_emptied(lab, as_under_systemd):
    fleet = fleet_with_owners(lab)
    if as_under_systemd:
        mount_as_under_systemd(lab, fleet, SOURCE)
    guest = OwnedGuest(lab, fleet, "web")
    libvirtd, (own, _) = libvirtd_of(lab, SOURCE), guest.qemu(at_source=True)
    with root_arrived(lab, "web") as (drain, qemu, _):
        wait_for(lambda: all(str(guest.disk) in mounts_of(pid) for pid in (libvirtd, own)), 120)
        before = resumes_on(lab, "web", SOURCE)
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    empty_run_dir(lab, SOURCE)
    lab.command("undo", "kill")
    wait_for(lambda: resumes_on(lab, "web", SOURCE) > before, 120)
    assert drain.wait(300) == 0

    lab.gangway("uncordon", "r01")
    fleet.drain("r02")
    guest.assert_kept_its_disk()
    assert str(guest.disk) not in mounts_of(libvirtd)
    wait_for(lambda: not list(guest.disk.parent.glob(".gangway-*")), 120)


def test_the_image_of_a_domain_that_is_destroyed_in_its_move_is_not_put_back(lab):
    fleet, images = patient_fleet(lab), lab.layout.guests
    guest, path = Guest(fleet, "web"), images / "web.img"
    with in_last_rounds(lab, guest):
        replace(path)
        restored = path.stat()
        destroy_in_its_move(guest.domain)
    wait_for(lambda: "was replaced or deleted" in fleet.log(SOURCE), 120)
    assert os.path.samestat(path.stat(), restored)


def test_what_an_earlier_move_has_left_beside_an_image_does_not_take_its_place(lab):
    fleet, images = patient_fleet(lab), lab.layout.guests
    guest, path = Guest(fleet, "web"), images / "web.img"
    own = path.stat()
    link = images / f".gangway-{guest.domain.UUIDString()}-{own.st_ino}-0123456789abcdef"
    link.with_name(f"{link.name}-replacement").write_text("of long ago")
    fleet.drain("r01")
    assert os.path.samestat(path.stat(), own) and writes_to(lab, "web", own)
    wait_for(lambda: path.stat().st_nlink == 1, 120)
    assert [each.read_text() for each in images.glob(".gangway-*")] == ["of long ago"]


def test_a_source_that_loses_power_leaves_no_link(lab):
    """It would keep the data of a disk that is later deleted."""
    fleet, images = patient_fleet(lab), lab.layout.guests
    Guest(fleet, "web")
    with drain_held(lab, "web", "stopping"):
        assert list(images.glob(".gangway-*"))
        fleet.cut_power(SOURCE)
    lab.command("undo")
    wait_for(lambda: not list(images.glob(".gangway-*")), 120)


def test_a_start_by_hand_removes_the_link_that_a_lost_source_has_left(lab):
    fleet, images = Fleet(lab), lab.layout.guests
    path = images / "web.img"
    path.write_bytes(bytes(1 << 20))
    domain = fleet.connection(SOURCE).defineXML(xml("web", devices=disk(path)))
    link = images / f".gangway-{domain.UUIDString()}-{path.stat().st_ino}-0123456789abcdef"
    os.link(path, link)
    domain.create()
    fleet.wait_until_listed({"web": SOURCE})
    assert path.exists() and not link.exists()
