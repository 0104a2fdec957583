"""Whatever fails in its move, a local disk ends whole, and under its name on exactly one host."""

import json
import os
import subprocess

import libvirt
import pytest
from gangway_lab import linux
from harness import BIN, needs_root, wait_for
from libvirt_relay import CONFIRM
from local_files import (
    DESTINATION,
    IMAGES,
    MIB,
    READ,
    SOURCE,
    THIRD,
    WRITTEN,
    LocalFleet,
    cdrom,
    drive,
)
from test_shut_off_domains import BEGIN, DEFINE
from test_wrong_store import disputing, exchange_store
from virt import MOVES, move_files

pytestmark = [needs_root, pytest.mark.long]

STEPS = ["copying", "copied", "hidden", "defining", "checking", "handed over", "committed"]


def hold_in(fleet, step):
    """Starts the drain. Returns it, and the event that lets it go on."""
    is_handed_over = lambda: fleet.lab.vms().get("db", {}).get("host") == DESTINATION
    host, condition = {
        "copying": (DESTINATION, lambda _: fleet.unnamed_files(DESTINATION)),
        "copied": (SOURCE, lambda _: len(fleet.unnamed_files(DESTINATION)) == len(WRITTEN)),
        "hidden": (DESTINATION, lambda _: fleet.hidden(SOURCE)),
        "defining": (DESTINATION, lambda procedure: procedure == DEFINE),
        "checking": (SOURCE, lambda procedure: procedure == BEGIN),
        "handed over": (DESTINATION, lambda _: fleet.hidden(DESTINATION) and is_handed_over()),
        "committed": (SOURCE, lambda procedure: procedure == CONFIRM),
    }[step]
    reached, released = fleet.hold(host, condition)
    if THIRD in fleet.uris:
        fleet.lab.gangway("cordon", THIRD)
    drain = fleet.lab.start_drain("r01", "--move-definitions")
    assert reached.wait(120)
    return drain, released


def bring_back(fleet):
    fleet.lab.command("undo")
    for host in fleet.uris:
        fleet.wait_for_libvirtd(host)


def trouble_of(lab):
    return lab.vms().get("db", {}).get("last_error", "")


def refusal(lab, *arguments):
    return lab.gangway("vm", "settle", "db", *arguments, status=1).stderr


FAULTS = [(fault, host) for fault in ("power-loss", "kill") for host in (SOURCE, DESTINATION)]
USUAL = {("checking", "power-loss", SOURCE), ("handed over", "power-loss", DESTINATION)}


@pytest.mark.parametrize(
    "step, fault, target",
    [
        pytest.param(step, *fault, marks=[] if (step, *fault) in USUAL else [pytest.mark.slow])
        for step in STEPS
        for fault in [*FAULTS, ("kill", "coordinator")]
    ],
)
def test_a_crash_leaves_the_disks_whole_on_one_host(lab, step, fault, target):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    drain, released = hold_in(fleet, step)
    assert not all(WRITTEN[0] in fleet.names(host) for host in fleet.uris)
    fleet.cut_power(target, fault, confirm=False)
    released.set()
    bring_back(fleet)
    drain.wait(300)
    keeper = fleet.assert_whole_on_one_host(content)
    assert keeper == DESTINATION or step not in ("handed over", "committed")


@pytest.mark.parametrize("trouble", ["cancel", "kill", "full"])
def test_a_copy_that_is_broken_off_leaves_nothing(lab, trouble):
    fleet = LocalFleet(lab)
    content = fleet.define_db(data_bytes=96 * MIB)
    drain = lab.start_drain("r01", "--move-definitions", "--cap", "80Mbps")
    wait_for(lambda: any(file.st_size > 100 * MIB for file in fleet.unnamed_files(DESTINATION)))
    if trouble == "kill":
        lab.command("strike", "kill", SOURCE)
    if trouble == "full":
        with open(fleet.images(DESTINATION).parent / "filler", "wb") as filler:
            room = os.statvfs(filler.name)
            os.posix_fallocate(filler.fileno(), 0, room.f_bavail * room.f_frsize - 100 * MIB)
    else:
        lab.gangway("drains", "cancel")
    wait_for(lambda: not fleet.unnamed_files(DESTINATION))
    bring_back(fleet)
    assert drain.wait(300) != 0
    assert fleet.assert_whole_on_one_host(content) == SOURCE
    assert fleet.names(DESTINATION) == READ
    if trouble == "full":
        assert "has no room" in (lab.layout.drain_reports / "0.json").read_text()


@pytest.mark.parametrize(
    "fault, target",
    [
        pytest.param(*each, marks=[] if each == ("kill", SOURCE) else [pytest.mark.slow])
        for each in FAULTS
    ],
)
def test_a_retry_sends_only_what_its_hint_lacks(lab, fault, target):
    """The hint is damaged meanwhile: in the disk's data, and in one of its holes."""
    fleet = LocalFleet(lab)
    content = fleet.define_db(data_bytes=64 * MIB)
    is_copied = lambda _: any(s.st_blocks >> 11 >= 64 for s in fleet.unnamed_files(DESTINATION))
    reached, released = fleet.hold(SOURCE, is_copied)
    drain = lab.start_drain("r01", "--move-definitions")
    assert reached.wait(120)
    (hint,) = fleet.hidden(DESTINATION, "data.raw.hint")
    with open(fleet.images(DESTINATION) / hint, "r+b") as file:
        for at in 5 * MIB + 7, 90 * MIB:
            os.pwrite(file.fileno(), b"damage", at)
        os.fsync(file.fileno())
    fleet.cut_power(target, fault, confirm=False)
    released.set()
    bring_back(fleet)
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host(content) == DESTINATION
    assert 64 * MIB < fleet.crossed_to(DESTINATION) < 68 * MIB


@pytest.mark.slow
def test_a_disk_that_hangs_is_named_and_loses_nothing(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db(data_bytes=96 * MIB)
    drain = lab.start_drain("r01", "--move-definitions", "--cap", "80Mbps")
    wait_for(lambda: any(file.st_size > 100 * MIB for file in fleet.unnamed_files(DESTINATION)))
    linux.tool("fsfreeze", "--freeze", fleet.images(DESTINATION).resolve().parents[2])
    try:
        wait_for(lambda: "is too slow" in fleet.log(SOURCE), 180)
    finally:
        linux.tool("fsfreeze", "--unfreeze", fleet.images(DESTINATION).resolve().parents[2])
    drain.wait(300)
    fleet.assert_whole_on_one_host(content)


@pytest.mark.slow
def test_a_move_shows_how_much_of_its_files_it_has_sent(lab):
    fleet = LocalFleet(lab)
    fleet.raw("large.iso", 200 * MIB, [(0, 200 * MIB)])
    fleet.start(SOURCE, "db", devices=cdrom("large.iso"))
    fleet.wait_until_listed({"db": SOURCE})
    lab.start_drain("r01", "--cap", "40Mbps")

    def share_sent():
        command = [BIN / "gangway", "--config", lab.layout.client_config, "drains", "report"]
        report = subprocess.run([*command, "--json"], capture_output=True).stdout
        moving = json.loads(report)["drain"]["moving"]
        return moving and moving[0]["share_sent"]

    wait_for(lambda: fleet.unnamed_files(DESTINATION))
    wait_for(lambda: (share_sent() or 0) > 0.1)
    assert "large.iso" not in fleet.names(DESTINATION)


def test_a_stranded_guest_is_not_settled_on_a_host_that_lacks_its_iso(lab):
    fleet = LocalFleet(lab, hosts=(1, 2))
    fleet.configure(list(fleet.uris), "guests", allow=[str(IMAGES)])
    fleet.raw("seed.iso", 3 * MIB, [(0, 3 * MIB)])
    fleet.start(SOURCE, "db", devices=cdrom("seed.iso"))
    fleet.wait_until_listed({"db": SOURCE})
    lab.gangway("cordon", THIRD)
    lab.start_drain("r01", "--cap", "2Mbps")
    wait_for(lambda: fleet.unnamed_files(DESTINATION))
    fleet.cut_power(SOURCE)
    wait_for(lambda: "vm settle" in trouble_of(lab))
    lab.gangway("uncordon", THIRD)
    for host in DESTINATION, THIRD:
        wait_for(lambda: f"{host} has no file {IMAGES}/seed.iso" in refusal(lab, "--on", host))
    fleet.raw("seed.iso", 3 * MIB, [(0, 3 * MIB)], host=THIRD)
    lab.gangway("vm", "settle", "db", "--on", THIRD)
    fleet.domain(THIRD, "db").create()


@pytest.mark.parametrize("writer", ["closes", "stays open", "keeps the time", "is a new domain"])
def test_a_write_from_outside_is_not_lost(lab, writer):
    fleet = LocalFleet(lab)
    fleet.define_db()
    drain, released = hold_in(fleet, "copied")
    path = fleet.images(SOURCE) / "db/data.raw"
    before = path.stat()
    with open(path, "r+b", buffering=0) as file:
        if writer == "is a new domain":
            fleet.define("other", drive("db/data.raw"))
        elif writer != "stays open":
            file.write(b"late")
        if writer == "keeps the time":
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        if writer != "stays open":
            file.close()
        content = fleet.content(SOURCE)
        released.set()
        drain.wait(300)
    keeper = fleet.assert_whole_on_one_host(content)
    assert keeper == (SOURCE if writer in ("stays open", "is a new domain") else DESTINATION)


@pytest.mark.parametrize("step", ["checking", "handed over"])
def test_a_file_that_is_put_in_the_way_is_not_replaced(lab, step):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    drain, released = hold_in(fleet, step)
    (strange := fleet.images(DESTINATION) / "db.qcow2").write_text("strange")
    released.set()
    drain.wait(300)
    if step == "handed over":
        wait_for(lambda: "move that away" in trouble_of(lab))
        with pytest.raises(libvirt.libvirtError, match="Gangway may have moved"):
            fleet.domain(DESTINATION, "db").create()
    assert strange.read_text() == "strange"
    strange.unlink()
    keeper = fleet.assert_whole_on_one_host(content)
    assert keeper == (SOURCE if step == "checking" else DESTINATION)


@pytest.mark.parametrize("accepts", [False, True])
def test_the_disks_stay_with_a_destination_that_is_off_unless_the_old_ones_are_accepted(
    lab, accepts
):
    fleet = LocalFleet(lab, hosts=(1, 2))
    content = fleet.define_db()
    _, released = hold_in(fleet, "handed over")
    fleet.cut_power(DESTINATION)
    released.set()
    wait_for(lambda: "for good, run `gangway vm settle" in trouble_of(lab))
    for options in (
        [],
        ["--ignore-silent-hosts"],
        ["--disk", "vda=/var/lib/libvirt/images/db.qcow2"],
    ):
        assert f"belong to {DESTINATION}" in refusal(lab, "--on", SOURCE, *options)
    assert "UTC" in refusal(lab, "--on", SOURCE)
    fleet.raw("db.qcow2", host=THIRD)
    assert "has no copy" in refusal(lab, "--on", THIRD, "--accept-old-disks")
    (fleet.images(THIRD) / "db.qcow2").unlink()
    assert sorted(fleet.content(SOURCE)) == READ
    if accepts:
        lab.gangway("vm", "settle", "db", "--on", SOURCE, "--accept-old-disks")
        fleet.write(SOURCE, "db.qcow2", 4)
        content = fleet.content(SOURCE)
    bring_back(fleet)
    assert fleet.assert_whole_on_one_host(content) == (SOURCE if accepts else DESTINATION)
    assert len(fleet.hidden(DESTINATION, ".kept")) == len(WRITTEN) * accepts


def test_an_old_copy_does_not_expire_while_its_new_host_is_off(lab):
    fleet = LocalFleet(lab)
    fleet.define_db()
    fleet.move()
    wait_for(lambda: not move_files(lab))
    fleet.cut_power(DESTINATION)
    fleet.configure([SOURCE], "guests", keep_old_disks="0s")
    wait_for(lambda: fleet.log(SOURCE).count(f"{DESTINATION}, which does not") >= len(WRITTEN))
    assert len(fleet.hidden(SOURCE, ".old")) == len(WRITTEN)
    bring_back(fleet)
    wait_for(lambda: not fleet.hidden(SOURCE))


def test_a_destination_that_has_lost_the_disks_does_not_commit(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    _, released = hold_in(fleet, "handed over")
    (fleet.images(DESTINATION) / fleet.hidden(DESTINATION)[0]).unlink()
    released.set()
    wait_for(lambda: "--accept-old-disks" in trouble_of(lab))
    assert "is missing" in refusal(lab, "--on", DESTINATION)
    lab.gangway("cordon", DESTINATION)
    lab.gangway("vm", "settle", "db", "--on", SOURCE, "--accept-old-disks")
    assert fleet.assert_whole_on_one_host(content) == SOURCE


def test_a_source_that_is_off_keeps_the_domain_before_the_handover(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    _, released = hold_in(fleet, "copying")
    fleet.cut_power(SOURCE)
    released.set()
    wait_for(lambda: "with its local disks" in trouble_of(lab))
    assert "has no copy" in refusal(lab, "--on", DESTINATION, "--accept-old-disks")
    lab.gangway("drains", "cancel")
    bring_back(fleet)
    assert fleet.assert_whole_on_one_host(content) == SOURCE


def test_a_whole_copy_outlasts_an_abort_until_the_source_is_back(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    _, released = hold_in(fleet, "checking")
    fleet.cut_power(SOURCE)
    released.set()
    wait_for(lambda: f"--on {DESTINATION} --accept-old-disks" in trouble_of(lab))
    wait_for(lambda: f"belong to {SOURCE}" in refusal(lab, "--on", DESTINATION))
    lab.gangway("vm", "settle", "db", "--on", DESTINATION, "--accept-old-disks")
    assert fleet.content(DESTINATION) == content
    bring_back(fleet)
    assert fleet.assert_whole_on_one_host(content) == DESTINATION
    assert len(fleet.hidden(SOURCE, ".kept")) == len(WRITTEN)


def test_a_copy_goes_on_under_a_new_coordinator(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db(data_bytes=96 * MIB)
    drain = lab.start_drain("r01", "--move-definitions", "--cap", "80Mbps")
    wait_for(lambda: any(file.st_size > 100 * MIB for file in fleet.unnamed_files(DESTINATION)))
    lab.command("strike", "kill", "coordinator")
    lab.command("undo")
    assert drain.wait(300) == 0 and "aborted" not in fleet.log(SOURCE)
    assert fleet.assert_whole_on_one_host(content) == DESTINATION


@pytest.mark.parametrize("way", ["restored store", "move file removed"])
def test_a_source_that_has_missed_the_commit_cannot_boot_its_old_disks(lab, way):
    fleet = LocalFleet(lab)
    fleet.define_db()
    exchange_store(lab, save_as="backup", put_back="backup")
    drain, released = hold_in(fleet, "committed")
    lab.command("strike", "kill", SOURCE)
    lab.command("strike", "kill-libvirtd", SOURCE)
    wait_for(lambda: move_files(lab) == {SOURCE})
    fleet.write(DESTINATION, "db.qcow2", 5)
    content = fleet.content(DESTINATION)
    if way == "move file removed":
        (file,) = lab.layout.host(SOURCE).libvirt.glob(f"{MOVES}/????????-????-*")
        file.unlink()
        bring_back(fleet)
        with pytest.raises(libvirt.libvirtError, match="db.qcow2|data.raw"):
            fleet.domain(SOURCE, "db").create()
        return
    exchange_store(lab, save_as="real", put_back="backup")
    bring_back(fleet)
    wait_for(lambda: len(disputing(lab)) == 2)
    lab.gangway("store", "accept", json.loads(lab.gangway("status", "--json").stdout)["store_id"])
    wait_for(lambda: "vm settle" in trouble_of(lab))
    assert "can be started on" in refusal(lab, "--on", SOURCE, "--accept-old-disks")
    fleet.cut_power(DESTINATION)
    wait_for(lambda: "may have a newer copy" in refusal(lab, "--on", SOURCE))
    bring_back(fleet)
    fleet.wait_until_live()
    lab.gangway("vm", "settle", "db", "--on", DESTINATION)
    assert fleet.assert_whole_on_one_host(content) == DESTINATION


@pytest.mark.parametrize("is_top_shared", [False, True])
def test_data_that_is_committed_into_a_base_after_its_copy_is_not_lost(lab, is_top_shared):
    fleet = LocalFleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    top = lab.layout.guests / "top" if is_top_shared else IMAGES / "top"
    fleet.raw("base", 64 * MIB)
    fleet.raw("later.iso", 32 * MIB, [(0, 32 * MIB)])
    fleet.overlay(top, IMAGES / "base", "raw")
    fleet.write(SOURCE, top, 7)
    fleet.define("db", drive(top, form="qcow2") + cdrom("later.iso"))
    if is_top_shared:
        drain, released = hold_in(fleet, "defining")
    else:
        drain, released = lab.start_drain("r01", "--move-definitions", "--cap", "40Mbps"), None
        wait_for(lambda: "base" in fleet.names(DESTINATION))
    fleet.tool(SOURCE, "qemu-img", "commit", top)
    if released:
        released.set()
    assert drain.wait(300) == 3
    wait_for(lambda: not move_files(lab))
    assert list(fleet.copies("db")) == [SOURCE]
    fleet.tool(SOURCE, "qemu-io", "-f", "qcow2", "-c", "read -P 7 3M 96k", top)


def test_a_commit_into_the_base_of_a_next_boot_is_not_lost(lab):
    fleet = LocalFleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    top = lab.layout.guests / "top"
    fleet.raw("base", 64 * MIB)
    fleet.raw("later.iso", 32 * MIB, [(0, 32 * MIB)])
    fleet.overlay(top, IMAGES / "base", "raw")
    fleet.write(SOURCE, top, 7)
    domain = fleet.start(SOURCE, "db", devices=cdrom("later.iso"))
    domain.attachDeviceFlags(drive(top, form="qcow2"), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    fleet.wait_until_listed({"db": SOURCE})
    drain = lab.start_drain("r01", "--cap", "40Mbps")
    wait_for(lambda: "base" in fleet.names(DESTINATION))
    fleet.tool(SOURCE, "qemu-img", "commit", top)
    assert drain.wait(300) == 3 and fleet.running() == {"db": SOURCE}
