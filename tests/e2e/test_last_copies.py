"""No copy of a local disk goes while it may be the last, and no stale one gets the disk's name."""

import contextlib
import subprocess

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, MIB, SOURCE, THIRD, WRITTEN, LocalFleet, drive
from running_disks import RunningFleet
from test_domain_settling import advice_in
from test_local_disk_faults import bring_back, hold_in, refusal, trouble_of
from virt import move_files

pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]

CONTROL = [f"control-{n}" for n in (1, 2, 3)]


def empty(fleet, host, *patterns):
    """As if that host, which is off, had got new disks."""
    for name in fleet.names(host):
        (fleet.images(host) / name).unlink()
    for pattern in patterns:
        for file in fleet.lab.layout.host(host).libvirt.glob(pattern):
            file.unlink()


@pytest.mark.parametrize("lost", [(), ("etc/qemu/db.xml", "etc/gangway/moves/*")])
def test_a_whole_copy_outlasts_a_source_that_comes_back_without_its_disks(lab, lost):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    _, released = hold_in(fleet, "checking")
    fleet.cut_power(SOURCE)
    released.set()
    wait_for(lambda: "vm settle" in trouble_of(lab))
    lab.gangway("drains", "cancel")
    empty(fleet, SOURCE, *lost)
    bring_back(fleet)
    wait_for(lambda: f"{DESTINATION} may have a whole copy" in trouble_of(lab))
    lab.gangway("vm", "settle", "db", "--on", DESTINATION, "--accept-old-disks")
    assert fleet.assert_whole_on_one_host(content) == DESTINATION


@pytest.mark.parametrize("fate", ["loses a disk", "loses its disks", "loses all", "is deleted"])
def test_an_old_copy_expires_only_if_its_domain_has_disks_or_was_deleted(lab, fate):
    fleet = LocalFleet(lab)
    fleet.define_db()
    fleet.move()
    wait_for(lambda: not move_files(lab))
    if fate == "is deleted":
        fleet.domain(DESTINATION, "db").undefine()
    elif fate == "loses a disk":
        (fleet.images(DESTINATION) / "db/data.raw").unlink()
    else:
        fleet.cut_power(DESTINATION)
        empty(fleet, DESTINATION, *["etc/qemu/db.xml"] * (fate == "loses all"))
        bring_back(fleet)
    fleet.configure([SOURCE], "guests", keep_old_disks="0s")
    reason = "may have lost it" if fate == "loses all" else "may lack its disks"
    wait_for(lambda: not fleet.hidden(SOURCE) or reason in fleet.log(SOURCE))
    assert len(fleet.hidden(SOURCE)) == len(WRITTEN) * (fate != "is deleted")


@pytest.mark.parametrize("change", ["replaced", "removed"])
def test_a_base_that_changes_at_the_destination_is_noticed(lab, change):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    drain, released = hold_in(fleet, "copied")
    (fleet.images(DESTINATION) / "base.raw").unlink()
    if change == "replaced":
        fleet.raw("base.raw", 64 * MIB, host=DESTINATION, seed="another")
    released.set()
    drain.wait(300)
    wait_for(lambda: not move_files(lab))
    (keeper,) = fleet.copies("db")
    assert fleet.content(keeper) == content


@pytest.mark.parametrize("is_settled", [False, True])
def test_a_transient_domain_does_not_get_its_old_disks_back_unasked(lab, is_settled):
    fleet = RunningFleet(lab)
    fleet.domain(SOURCE, "db").undefine()
    _, released = fleet.drain_until("resuming")
    fleet.cut_power(DESTINATION, confirm=False)
    released.set()
    lab.gangway("drains", "cancel")
    folder = fleet.images(DESTINATION) / "db"
    folder.rename(away := folder.parent.with_name("not-mounted"))
    bring_back(fleet)
    wait_for(lambda: f"were handed over to {DESTINATION}" in trouble_of(lab) or not move_files(lab))
    assert not set(WRITTEN) & set(fleet.names(SOURCE))
    if is_settled:
        away.rename(folder)
        wait_for(lambda: set(WRITTEN) <= set(fleet.names(DESTINATION)))
        lab.gangway(*advice_in(refusal(lab, "--on", DESTINATION)))
        wait_for(lambda: not move_files(lab))
        fleet.domain(DESTINATION, "db").create()
        fleet.assert_has_all_writes(DESTINATION)
        assert len(fleet.hidden(SOURCE, ".kept")) == len(WRITTEN)


@pytest.mark.parametrize("keeper", [DESTINATION, SOURCE])
def test_a_transient_domain_is_settled_on_a_hidden_whole_copy(lab, keeper):
    """The other end owns the disks, and is gone for good."""
    fleet = RunningFleet(lab)
    fleet.domain(SOURCE, "db").undefine()

    def is_confirmed_off():
        with contextlib.suppress(AssertionError):
            return lab.gangway("host", "confirm-off", SOURCE)

    if keeper == DESTINATION:
        _, released = fleet.drain_until("last round")
        for host in CONTROL:
            lab.command("strike", "kill", host)
        released.set()
        wait_for(lambda: len(fleet.hidden(DESTINATION, ".whole")) == len(WRITTEN))
        lab.command("strike", "kill", DESTINATION)  # or it would ask for the handover again
        fleet.cut_power(SOURCE, confirm=False)
        lab.command("undo", "kill")
        wait_for(is_confirmed_off)
    else:
        _, released = fleet.drain_until("resuming")
        fleet.cut_power(DESTINATION)
        released.set()
        fleet.domain(SOURCE, "db").destroy()
    wait_for(lambda: "--accept-old-disks" in trouble_of(lab))
    lab.gangway("drains", "cancel")
    wait_for(lambda: not fleet.connection(keeper).listAllDomains())
    wait_for(lambda: "add --accept-old-disks" in refusal(lab, "--on", keeper))
    advice = advice_in(refusal(lab, "--on", keeper, "--accept-old-disks"))
    assert not set(WRITTEN) & set(fleet.names(keeper))
    lab.gangway(*advice, "--accept-old-disks")
    fleet.domain(keeper, "db").create()
    fleet.assert_has_all_writes(keeper)


def test_a_disk_that_is_detached_and_deleted_in_its_move_does_not_fence_its_domain(lab):
    fleet = RunningFleet(lab)
    domain, later = fleet.domain(SOURCE, "db"), fleet.raw("later.raw")
    domain.attachDeviceFlags(drive("later.raw", "vdc"), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    drain, released = fleet.drain_until("round")
    domain.detachDeviceFlags(drive("later.raw", "vdc"), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    later.unlink()
    lab.gangway("drains", "cancel")
    released.set()
    drain.wait(300)
    assert fleet.assert_whole_on_one_host() == SOURCE


def test_nor_does_one_that_is_deleted_while_the_destination_has_a_whole_copy(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    _, released = hold_in(fleet, "checking")
    fleet.cut_power(SOURCE, "kill", confirm=False)
    released.set()
    lab.gangway("drains", "cancel")
    domain = fleet.domain(SOURCE, "db")
    domain.detachDeviceFlags(drive("db/data.raw", "vdb"), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    (hidden,) = fleet.hidden(SOURCE, "data.raw.moving")
    (fleet.images(SOURCE) / hidden).unlink()
    del content["db/data.raw"]
    bring_back(fleet)
    assert fleet.assert_whole_on_one_host(content) == SOURCE


def test_a_template_stays_while_a_move_hides_its_clone(lab):
    fleet = LocalFleet(lab, hosts=(1, 2))
    fleet.define_db()
    fleet.define("template", drive("base.raw"))
    drain, released = hold_in(fleet, "handed over")
    fleet.cut_power(DESTINATION)
    released.set()
    lab.gangway("drains", "cancel")
    drain.wait(300)
    lab.gangway("uncordon", THIRD)
    assert (
        "is used by the domain db" in fleet.move("r01", "--dry-run", status=3)["template"]["reason"]
    )


def test_the_lock_manager_is_no_writer(lab):
    fleet, started = LocalFleet(lab), []
    try:
        for host in fleet.uris:
            files = lab.layout.host(host)
            with open(files.libvirt / "etc/qemu.conf", "a") as settings:
                settings.write('lock_manager = "lockd"\n')
            started.append(subprocess.Popen([files.enter, "/usr/sbin/virtlockd"]))
            wait_for((files.libvirt_run / "libvirt/virtlockd-sock").exists)
            lab.command("strike", "kill-libvirtd", host)
        bring_back(fleet)
        fleet.raw("db.raw")
        content = fleet.content(SOURCE)
        fleet.start(SOURCE, "db", devices=drive("db.raw"))
        fleet.wait_until_listed({"db": SOURCE})
        fleet.drain("r01")
        wait_for(lambda: not move_files(lab))
        assert fleet.content(DESTINATION) == content
    finally:
        for each in started:
            each.kill()
            each.wait()
