"""A local file goes only to a host whose QEMU can enter its folders."""

import os
import struct

import pytest
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import needs_root, wait_for
from local_files import DESTINATION, SOURCE, LocalFleet, drive
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]

NO_ID = 0xFFFFFFFF  # the entries are user::rwx, user:QEMU:--x, group::---, mask::--x and other::---
ENTRIES = [(1, 7, NO_ID), (2, 1, QEMU_USER_ID), (4, 0, NO_ID), (16, 1, NO_ID), (32, 0, NO_ID)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *each) for each in ENTRIES)


def test_a_domain_stays_until_qemu_could_enter_its_folder_at_the_destination(lab):
    lab.folder.chmod(0o711)
    fleet = LocalFleet(lab, user="libvirt-qemu", ownership=True)
    fleet.raw("acme/db")
    os.setxattr(fleet.images(SOURCE) / "acme", "system.posix_acl_access", ACL)
    fleet.define("db", drive("acme/db"))

    def assert_refused(words):
        assert words in fleet.drain("r01", "--move-definitions", "--dry-run", status=3)
        assert words in fleet.move(status=3)["db"]["reason"]
        assert list(fleet.copies("db")) == [SOURCE]

    assert_refused("which gets no ACL")
    folder = fleet.images(DESTINATION) / "acme"
    folder.mkdir(0o700)
    assert_refused("does not let QEMU's user enter /var/lib/libvirt/images/acme")
    os.setxattr(folder, "system.posix_acl_access", ACL)
    fleet.move()
    wait_for(lambda: not move_files(lab))
    fleet.domain(DESTINATION, "db").create()
