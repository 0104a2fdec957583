"""A dry run adds up the local files that it gives to a host, and a returning disk finds its room."""

import json
import os

import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, MIB, SOURCE, THIRD, LocalFleet, cdrom, drive
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]
slow = pytest.mark.slow

SIZE = 128 * MIB


def allocate(path, size):
    with open(path, "ab") as file:
        os.posix_fallocate(file.fileno(), 0, size)


def leave_room(fleet, host, size):
    """Beside the reserve."""
    fleet.sync()
    disk = os.statvfs(fleet.images(host))
    allocate(
        fleet.images(host) / "other", (disk.f_bavail - disk.f_blocks // 20) * disk.f_frsize - size
    )


def add_domain(fleet, name, runs=True):
    allocate(fleet.raw(name, SIZE), SIZE)
    (fleet.start(SOURCE, name, devices=drive(name)) if runs else fleet.define(name, drive(name)))


def dry_run(fleet, status):
    """Returns the destinations and the refusals."""
    words = ["r01", "--move-definitions", "--dry-run", "--json"]
    plan = json.loads(fleet.drain(*words, status=status))
    assert not plan["obstacles"]
    entries = plan["moves"] + plan["definitions"]
    reasons = [each.get("refused") or each.get("reason") for each in entries]
    return sorted(each["destination"] for each in entries if each["destination"]), [
        *filter(None, reasons)
    ]


@pytest.mark.parametrize("running", ["ab", "a", pytest.param("", marks=slow)])
def test_disks_that_fit_only_one_by_one_go_to_separate_hosts_or_are_refused(lab, running):
    fleet = LocalFleet(lab, hosts=(1, 2))
    for host in DESTINATION, THIRD:
        leave_room(fleet, host, SIZE * 3 // 2)
    for name in "ab":
        add_domain(fleet, name, runs=name in running)
    fleet.wait_until_listed(dict.fromkeys(running, SOURCE))
    assert dry_run(fleet, 0) == ([DESTINATION, THIRD], [])
    lab.gangway("cordon", THIRD)
    destinations, (reason,) = dry_run(fleet, 3)
    assert destinations == [DESTINATION] and "beside the other files" in reason


@pytest.mark.parametrize("kind", ["disks", pytest.param("media", marks=slow), "equal media"])
def test_a_host_gets_only_one_file_for_each_path(lab, kind):
    fleet, homes = LocalFleet(lab, hosts=(2, 1)), {"a": SOURCE, "b": "r01-h02"}
    for name, host in homes.items():
        fleet.raw("same", host=host, seed="equal" if kind == "equal media" else name)
        fleet.start(host, name, devices=(drive if kind == "disks" else cdrom)("same"))
    fleet.wait_until_listed(homes)
    if kind == "equal media":
        assert dry_run(fleet, 0) == ([DESTINATION] * 2, [])
    else:
        destinations, (reason,) = dry_run(fleet, 3)
        assert destinations == [DESTINATION] and "is to get another file at" in reason


@pytest.mark.parametrize("hops", [1, pytest.param(2, marks=slow)])
def test_a_returning_disk_takes_the_room_of_its_own_old_copy_and_of_no_other(lab, hops):
    fleet, homes = LocalFleet(lab, hosts=(1, 2)), dict.fromkeys("abc", SOURCE)
    for name in homes:
        add_domain(fleet, name)
    content = fleet.content(SOURCE)
    fleet.wait_until_listed(homes)
    limit = ["--max-pause", "60s"]
    for host in [DESTINATION, THIRD][:hops]:
        lab.gangway("vm", "move", *homes, "--to", host, *limit)
        wait_for(lambda: not move_files(lab))
    leave_room(fleet, SOURCE, SIZE // 2)
    lab.gangway("vm", "move", "a", "b", "--to", SOURCE, "--dry-run", *limit)
    lab.gangway("vm", "move", "a", "b", "--to", SOURCE, *limit)
    wait_for(lambda: not move_files(lab))
    assert all(fleet.digest(SOURCE, name) == content[name] for name in "ab")
    (old,) = fleet.hidden(SOURCE, ".old")
    assert fleet.digest(SOURCE, old) == content["c"]


def test_an_old_copy_does_not_give_way_while_another_domain_reads_it(lab):
    fleet, limit = LocalFleet(lab), ["--max-pause", "60s"]
    add_domain(fleet, "a")
    content = fleet.digest(SOURCE, "a")
    fleet.wait_until_listed({"a": SOURCE})
    lab.gangway("vm", "move", "a", "--to", DESTINATION, *limit)
    wait_for(lambda: not move_files(lab))
    (old,) = fleet.hidden(SOURCE, ".old")
    fleet.start(SOURCE, "rescue", devices=drive(old, more="<readonly/>"))
    leave_room(fleet, SOURCE, SIZE // 2)
    lab.gangway("vm", "move", "a", "--to", SOURCE, "--detach", *limit)
    wait_for(lambda: "has no room" in fleet.log(DESTINATION) or old not in fleet.names(SOURCE))
    assert fleet.digest(SOURCE, old) == content
