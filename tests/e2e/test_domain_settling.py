"""`gangway vm settle` and `gangway vm definition` act on the domain that is meant, and only once."""

import json
import re
import shlex
import subprocess

import libvirt
import pytest
from domains import TPM, Fleet, disk, xml
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, handed_over, start
from test_domain_unsettled import abort_without_a_daemon, start_when_settled
from virt import FENCED, Copy, move_files

pytestmark = [needs_root, pytest.mark.long]


def refusal(lab, status, *arguments):
    return lab.gangway("vm", *arguments, status=status).stderr


def definition(lab, name):
    return lab.gangway("vm", "definition", name).stdout


def listed(lab):
    return {vm["uuid"]: vm for vm in json.loads(lab.gangway("vm", "list", "--json").stdout)}


def strand(lab, fleet, name):
    """The source loses power in the pause. Returns the other end."""
    with drain_held(lab, name, "paused") as (drain, _, destination):
        fleet.cut_power(SOURCE)
    drain.wait()
    wait_for(lambda: not fleet.connection(destination).listAllDomains())
    return destination


def test_a_move_that_has_ended_well_brings_no_deleted_domain_back(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    fleet.drain("r01")
    wait_for(lambda: not move_files(lab))
    host = fleet.running()["web"]
    domain = fleet.connection(host).lookupByName("web")
    domain.destroy()
    domain.undefine()
    assert "no move of web is unsettled" in refusal(lab, 2, "settle", "web", "--on", host)
    assert not fleet.connection(host).listAllDomains()


def test_a_namesake_takes_nothing_from_a_stranded_domain(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    lab.gangway("cordon", "r03")
    stranded = start(lab, fleet, "web").UUIDString()
    end = strand(lab, fleet, "web")

    namesake = fleet.start("r03-h01", "web").UUIDString()
    wait_for(lambda: set(listed(lab)) == {stranded, namesake})
    name = listed(lab)[stranded]["name"]
    assert name in refusal(lab, 2, "definition", "web")
    fleet.drain("r03")
    assert namesake in definition(lab, "web") and stranded in definition(lab, name)

    moved = fleet.connection(fleet.running()["web"]).lookupByName("web")
    moved.destroy()
    moved.undefine()
    for _ in range(2):
        lab.gangway("vm", "settle", name, "--on", end)
    wait_for(lambda: f"`virsh start` on {end}" in listed(lab)[stranded]["last_error"])
    fleet.connection(end).lookupByUUIDString(stranded).undefine()
    assert "is unsettled" in refusal(lab, 2, "settle", name, "--on", end)
    wait_for(lambda: not listed(lab))
    assert "several domains" in refusal(lab, 1, "definition", "web")


def test_a_stranded_domain_is_not_given_an_empty_tpm(lab):
    fleet = Fleet(lab, tpms=True)
    start(lab, fleet, "web", devices=TPM)
    end = strand(lab, fleet, "web")
    assert "has a TPM" in refusal(lab, 1, "settle", "web", "--on", end)
    assert not fleet.connection(end).listAllDomains()

    domain = fleet.connection(end).defineXML(definition(lab, "web"))
    assert "--accept-state" in refusal(lab, 1, "settle", "web", "--on", end)
    domain.undefine()
    lab.gangway("vm", "settle", "web", "--on", end, "--accept-state")
    fleet.domain(end, "web").create()


def test_a_domain_that_is_defined_on_a_third_host_must_still_be_settled(lab):
    fleet = Fleet(lab)
    uuid = start(lab, fleet, "web", autostart=True).UUIDString()
    (third,) = {"r02-h01", "r02-h02"} - {strand(lab, fleet, "web")}
    fleet.connection(third).defineXML(definition(lab, "web")).create()
    wait_for(lambda: fleet.running().get("web") == third)
    assert f"vm settle web --on {third}" in listed(lab)[uuid]["last_error"]
    lab.gangway("vm", "settle", "web", "--on", third)
    assert not listed(lab)[uuid]["last_error"]


def test_a_transient_domain_that_is_returned_can_be_defined_once(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web").undefine()
    with drain_held(lab, "web", "committed") as (drain, _, destination):
        fleet.cut_power(destination)
    drain.wait()
    assert f"vm settle web --on {SOURCE}" in lab.gangway("events").stdout
    lab.gangway("vm", "settle", "web", "--on", SOURCE)
    fleet.connection(SOURCE).lookupByName("web").undefine()
    assert "is unsettled" in refusal(lab, 2, "settle", "web", "--on", SOURCE)


def test_a_host_that_has_lost_only_its_daemon_is_neither_off_nor_forgotten(lab):
    start(lab, Fleet(lab), "web")
    lab.command("strike", "kill", SOURCE)
    assert "its address answers" in lab.gangway("host", "confirm-off", SOURCE, status=1).stderr
    assert "may still run domains" in lab.gangway("host", "forget", SOURCE, status=1).stderr


def make_image(lab, name, backing=None):
    lab.layout.guests.mkdir(exist_ok=True)
    image, options = lab.layout.guests / name, ["-b", backing, "-F", "qcow2"] if backing else []
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", *options, image, "1M"], check=True)
    return image


def start_on(lab, fleet, image):
    return start(lab, fleet, "db", autostart=True, devices=disk(image).replace("'raw'", "'qcow2'"))


def snapshot(domain, name, more=""):
    flags = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
    domain.snapshotCreateXML(f"<domainsnapshot><name>{name}</name>{more}</domainsnapshot>", flags)


def written_file(domain):
    return re.search("<source file='(.*?)'", domain.XMLDesc())[1]


def advice_in(text):
    assert "--disk" in text, text
    return shlex.split(re.search("`gangway (vm settle [^`]* --disk .*?)`", text)[1])


@pytest.mark.parametrize("change", ["snapshots", "commit", "none", "snapshot elsewhere", "copy"])
def test_a_returned_domain_starts_only_on_the_file_that_it_wrote_last(lab, change):
    fleet = Fleet(lab)
    make_image(lab, "base")
    make_image(lab, "sibling", "base")
    start_on(lab, fleet, make_image(lab, "db.qcow2", "base"))
    drain, _, host = handed_over(lab, "db")
    wait_for(lambda: fleet.copy(host, "db").state == "running")
    there = fleet.domain(host, "db")
    if change == "snapshots":
        snapshot(there, "first")
        snapshot(there, "and second")
    elif change == "snapshot elsewhere":
        (far := lab.layout.guests / "far").mkdir()
        snapshot(there, "far", f"<disks><disk name='vda'><source file='{far}/db'/></disk></disks>")
    elif change == "commit":
        there.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        wait_for(lambda: "ready='yes'" in there.XMLDesc())
        there.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
        there.blockResize("vda", 2048)  # in place of a guest that writes
    elif change == "copy":
        copy = f"<disk><driver type='qcow2'/><source file='{lab.layout.guests}/copy'/></disk>"
        there.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
        wait_for(lambda: "ready='yes'" in there.XMLDesc())
        there.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
    last = written_file(there)
    fleet.cut_power(host)
    drain.wait(120)
    wait_for(lambda: "may be out of date" in lab.vms().get("db", {}).get("last_error", ""))
    with pytest.raises(libvirt.libvirtError, match=FENCED):
        fleet.domain(SOURCE, "db").create()
    assert "may be out of date" in refusal(lab, 1, "settle", "db", "--on", SOURCE)
    if change == "none":
        lab.gangway(*advice_in(lab.vms()["db"]["last_error"]))
    else:
        form = "" if "snapshot" in change else "qcow2:"
        lab.gangway("vm", "settle", "db", "--on", SOURCE, "--disk", f"vda={form}{last}")
    assert written_file(start_when_settled(fleet.domain(SOURCE, "db"))) == last


@pytest.mark.parametrize("overlay", ["is wanted", "is of no use"])
def test_a_stranded_domain_with_an_overlay_is_defined_only_with_a_named_disk(lab, overlay):
    fleet = Fleet(lab)
    domain = start_on(lab, fleet, base := make_image(lab, "db.qcow2"))
    abort_without_a_daemon(fleet, "db")
    snapshot(domain, "nightly")
    last = written_file(domain) if overlay == "is wanted" else str(base)
    fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    settle = "settle", "db", "--on", "r02-h01"
    wait_for(lambda: not fleet.connection("r02-h01").listAllDomains())
    advice = advice_in(refusal(lab, 1, *settle))
    for wrong in ("vda", f"vdb={last}", "vda=db.qcow2", f"vda={last}.gone", "vda=/etc/passwd"):
        refusal(lab, 2, *settle, "--disk", wrong)
    assert not fleet.connection("r02-h01").listAllDomains()
    assert "vm settle" in lab.vms()["db"]["last_error"]
    lab.gangway(*(["vm", *settle, "--disk", f"vda={last}"] if overlay == "is wanted" else advice))
    assert written_file(start_when_settled(fleet.domain("r02-h01", "db"))) == last


def test_a_named_disk_gets_no_format_from_a_header_that_a_guest_may_have_written(lab):
    fleet = Fleet(lab)
    others = make_image(lab, "others")
    forged = make_image(lab, "copy.img", "others")
    (own := lab.layout.guests / "db.img").write_bytes(bytes(1 << 20))
    start(lab, fleet, "db", devices=disk(own))
    end = strand(lab, fleet, "db")
    fleet.connection(end).defineXML(xml("neighbour", devices=disk(others)))
    settle = "settle", "db", "--on", end, "--disk"
    assert "Give its format" in refusal(lab, 2, *settle, f"vda={forged}")
    refusal(lab, 2, *settle, f"vda=raw:{others}")
    assert not fleet.copy(end, "db")
    lab.gangway("vm", *settle, f"vda=raw:{forged}")
    text = start_when_settled(fleet.domain(end, "db")).XMLDesc()
    assert str(forged) in text and "qcow2" not in text


def test_a_destination_that_is_back_before_the_disks_are_named_can_keep_its_domain(lab):
    fleet = Fleet(lab)
    start_on(lab, fleet, make_image(lab, "db.qcow2"))
    drain, _, host = handed_over(lab, "db")
    wait_for(lambda: fleet.copy(host, "db").state == "running")
    snapshot(fleet.domain(host, "db"), "nightly")
    fleet.cut_power(host)
    said = lambda: lab.vms().get("db", {}).get("last_error", "")
    wait_for(lambda: "may be out of date" in said())
    lab.command("undo")
    fleet.wait_for_libvirtd(host)
    wait_for(lambda: f"`gangway vm settle db --on {host}`" in said())
    lab.gangway("vm", "settle", "db", "--on", host)
    assert written_file(start_when_settled(fleet.domain(host, "db"))).endswith(".nightly")
    assert fleet.wait_until_at_rest("db", Copy("running", True, True)) == host
