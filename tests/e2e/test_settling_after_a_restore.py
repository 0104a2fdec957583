"""What `vm settle` makes of a move that a restored store does not know."""

import libvirt
import pytest
from domains import Fleet, disk
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from restore_lab import Site, start_probed
from test_domain_settling import make_image, written_file
from test_store_restores import lose_the_store, restore_and_accept
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]

FIRST, SECOND = "r01-h01", "r02-h01"


def lose_the_store_and_both_ends_of_a_move(site, fleet, backup, destination):
    lab = fleet.lab
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("db", "stopping", None)
    lab.gangway("vm", "move", "db", "--to", destination, "--max-pause", "60s", "--detach")
    wait_for(lambda: breakpoints.caught_on("db", "stopping"))
    lose_the_store(site)
    for host in FIRST, SECOND:
        fleet.cut_power(host, confirm=False)
    breakpoints.release("db", "stopping", None)
    lab.command("undo")
    restore_and_accept(site, backup)
    for host in FIRST, SECOND:
        fleet.wait_for_libvirtd(host)
    wait_for(lambda: site.status().get("unsettled_guests"))


def test_no_advice_names_the_disk_of_an_earlier_move(lab):
    fleet, site = Fleet(lab, hosts=(1, 1)), Site(lab)
    base = make_image(lab, "db.qcow2")
    start_probed(fleet, FIRST, "db", devices=disk(base).replace("'raw'", "'qcow2'"))
    lab.gangway("vm", "move", "db", "--to", SECOND, "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))
    backup = site.backup()
    flags = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
    flags |= libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
    fleet.domain(SECOND, "db").snapshotCreateXML("<domainsnapshot/>", flags)
    overlay = written_file(fleet.domain(SECOND, "db"))
    lose_the_store_and_both_ends_of_a_move(site, fleet, backup, FIRST)

    def advice_for(host):
        said = site.gangway("vm", "settle", "db", "--on", host).stderr
        return "may be out of date" in said and said

    for host in FIRST, SECOND:
        said = wait_for(lambda: advice_for(host))
        assert f"--on {host} --disk vda=FILE`" in said and f"the store has vda={base}" in said
    assert f"{SECOND} has vda={overlay}" in said
    lab.gangway("vm", "settle", "db", "--on", SECOND, "--disk", f"vda={overlay}")
    assert written_file(fleet.domain(SECOND, "db")) == overlay


def test_the_move_of_a_domain_that_was_deleted_since_can_be_ended(lab):
    fleet, site = Fleet(lab, hosts=(1, 1)), Site(lab)
    start_probed(fleet, FIRST, "db")
    lose_the_store_and_both_ends_of_a_move(site, fleet, site.backup(), SECOND)
    for host in fleet.copies("db"):
        fleet.domain(host, "db").undefine()

    settle = "vm", "settle", "db", "--on"
    wait_for(lambda: "If it has been deleted" in site.gangway(*settle, FIRST).stderr)
    for host in move_files(lab):
        assert "No host has db" in lab.gangway(*settle, host, "--discard").stdout
    assert not move_files(lab) and not fleet.copies("db")
    assert "Safe to switch off" in fleet.drain("r01")
