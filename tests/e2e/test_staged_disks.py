"""Copies that a host has of a local disk, from a staging or an earlier stay, need not cross again."""

import json
import os

import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, MIB, SOURCE, WRITTEN, LocalFleet, drive
from running_disks import RunningFleet

pytestmark = [needs_root, pytest.mark.long]
slow = pytest.mark.slow


@pytest.mark.parametrize(
    "meanwhile",
    ["nothing", *(pytest.param(each, marks=slow) for each in ("restarts", "repeat", "new base"))],
)
def test_a_staged_drain_sends_what_has_changed_or_is_damaged(lab, meanwhile):
    fleet = RunningFleet(lab)
    fleet.write_noise(32 * MIB)
    assert int(lab.stage("r01")["staged"]["pages"]["disk_bytes"]) > 34 * MIB
    assert fleet.names(DESTINATION) == fleet.hidden(DESTINATION, ".hint")
    staged = fleet.crossed_to(DESTINATION)
    fleet.change(SOURCE)
    (hint,) = fleet.hidden(DESTINATION, "data.raw.hint")
    with open(fleet.images(DESTINATION) / hint, "r+b") as file:
        for at in range(7, 64 * MIB, 8 * MIB):
            os.pwrite(file.fileno(), b"damage", at)
    if meanwhile == "restarts":
        fleet.cut_power("coordinator", "kill")
        fleet.restart([DESTINATION])
    if meanwhile == "repeat":
        lab.stage("r01")
    if meanwhile == "new base":
        with open(fleet.images(SOURCE) / "base.raw", "r+b") as file:
            file.truncate(65 * MIB)

    lab.drain("r01")
    assert fleet.assert_whole_on_one_host() == DESTINATION
    assert fleet.digest(DESTINATION, "base.raw") == fleet.digest(SOURCE, "base.raw")
    assert fleet.crossed_to(DESTINATION) - staged < 2 * MIB


@slow
def test_a_cancelled_staging_leaves_no_file(lab):
    fleet = RunningFleet(lab)
    staging = lab.stage("r01")
    assert len(fleet.hidden(DESTINATION, ".hint")) == 3
    lab.gangway("drains", "cancel", staging["id"])
    wait_for(lambda: not fleet.names(DESTINATION))
    assert fleet.assert_whole_on_one_host() == SOURCE


def planned_bytes(fleet):
    plan = json.loads(fleet.drain("r01", "--dry-run", "--json"))
    return int(plan["core_bytes"])


def test_a_staged_disk_gives_way_on_a_full_disk_and_a_plan_counts_what_is_not_staged(lab):
    fleet, size = LocalFleet(lab), 64 * MIB
    for name in "first", "second":
        fleet.raw(name, size, [(0, size)])
    domain = fleet.start(SOURCE, "db", devices=drive("first"))
    fleet.wait_until_listed({"db": SOURCE})
    lab.stage("r01")
    one_disk = 0.4 * size  # a plan takes a file to compress to 45%
    wait_for(lambda: planned_bytes(fleet) < one_disk)
    domain.attachDevice(drive("second", "vdb"))
    wait_for(lambda: one_disk < planned_bytes(fleet) < 2 * one_disk)

    assert fleet.hidden(DESTINATION, "first.hint")
    disk, growth = os.statvfs(fleet.images(DESTINATION)), fleet.images(DESTINATION) / "growth"
    with open(growth, "wb") as file:  # a third of the reserve is left
        os.posix_fallocate(file.fileno(), 0, (disk.f_bavail - disk.f_blocks // 60) * disk.f_frsize)
    wait_for(lambda: not fleet.hidden(DESTINATION))
    growth.unlink()
    fleet.sync()
    wait_for(lambda: planned_bytes(fleet) > 2 * one_disk)


def test_a_return_sends_what_differs_from_the_old_copy_and_leaves_that_alone(lab):
    fleet = LocalFleet(lab)
    fleet.define_db(data_bytes=32 * MIB)
    fleet.move()
    wait_for(lambda: len(fleet.hidden(SOURCE, ".old")) == len(WRITTEN))
    with open(fleet.images(DESTINATION) / "db/data.raw", "r+b") as file:
        for at, data in (MIB + 5, b"new"), (2 * MIB, bytes(MIB)), (70 * MIB, b"in a hole"):
            os.pwrite(file.fileno(), data, at)
    (damaged,) = fleet.hidden(SOURCE, "data.raw.old")
    with open(fleet.images(SOURCE) / damaged, "r+b") as file:
        for at in 9 * MIB, 80 * MIB:
            os.pwrite(file.fileno(), b"damage", at)
    content = fleet.content(DESTINATION)
    old = {name: fleet.digest(SOURCE, name) for name in fleet.hidden(SOURCE)}

    lab.gangway("uncordon", "r01")
    assert fleet.move("r02")["db"]["disk_bytes"] == 3 * 4096
    assert fleet.crossed_to(SOURCE) < MIB // 8
    assert old == {name: fleet.digest(SOURCE, name) for name in old}
    for name in old:
        (fleet.images(SOURCE) / name).unlink()
    assert fleet.assert_whole_on_one_host(content) == SOURCE
