"""A local disk whose path has "//", "." or ".." moves if that path works at the destination."""

import pytest
import running_disks
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, MIB, SOURCE, LocalFleet, drive

pytestmark = [needs_root, pytest.mark.long]


def test_a_running_guest_moves_with_paths_that_are_not_plain(lab):
    fleet = LocalFleet(lab, hosts=(1, 1))
    for folder in "base", "web":
        (fleet.images(SOURCE) / folder).mkdir()
    fleet.raw("base/base.raw", 64 * MIB, [(0, MIB)])
    fleet.overlay(IMAGES / "web/disk", "../base/base.raw", "raw")
    disk = drive("web/disk", form="qcow2").replace("/web/", "//web/./")
    fleet.start(SOURCE, "web", devices=disk)
    fleet.wait_until_listed({"web": SOURCE})
    fleet.drain("r01")
    fleet.wait_until_listed({"web": DESTINATION})
    base = [(fleet.images(host) / "base/base.raw").read_bytes() for host in (SOURCE, DESTINATION)]
    assert base[0] == base[1] and not (fleet.images(SOURCE) / "web/disk").exists()


def test_the_writes_to_a_disk_whose_path_is_not_plain_arrive(lab, monkeypatch):
    def spelled(*words, **keys):
        return drive(*words, **keys).replace("/images/", "/images//").replace("/db/", "/db/../db/")

    monkeypatch.setattr(running_disks, "drive", spelled)
    fleet = running_disks.RunningFleet(lab)
    fleet.drain("r01")
    fleet.assert_has_all_writes(DESTINATION)


@pytest.mark.parametrize("named_by", ["xml", "header"])
def test_a_domain_stays_if_its_path_needs_a_folder_that_would_not_move(lab, named_by):
    fleet = LocalFleet(lab, hosts=(1, 1))
    (fleet.images(SOURCE) / "scripts").mkdir()
    fleet.raw("db.raw", 64 * MIB)
    fleet.overlay("top", f"{IMAGES}/scripts/../db.raw", "raw")
    disk = drive("scripts/../db.raw") if named_by == "xml" else drive("top", form="qcow2")
    domain = fleet.define("db", disk)
    wait_for(lambda: "db" in fleet.drain("r01", "--dry-run", "--json"))
    assert "scripts" in fleet.move(status=3)["db"]["reason"]
    assert list(fleet.copies("db")) == [SOURCE]
    domain.create()
