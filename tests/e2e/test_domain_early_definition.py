"""The destination defines a domain before its pause, so it never runs there without a definition."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import libvirt
import pytest
from domains import Fleet, disk
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, boots, drain_held, start
from test_domain_unsettled import DESTINATIONS, arrive_without_a_daemon, start_when_settled
from test_held_copies import empty_run_dir
from virt import Copy, move_files, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

INACTIVE = libvirt.VIR_DOMAIN_XML_INACTIVE
SECRET = "0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f"


def plain_disk(fleet):
    (base := fleet.lab.layout.guests / "base").write_bytes(bytes(1 << 20))
    return disk(base)


def encrypted_disk(fleet):
    base = fleet.lab.layout.guests / "base"
    key = [
        "--object",
        "secret,id=key,data=word",
        "-o",
        "key-secret=key,iter-time=10,hash-alg=sha512",
    ]
    subprocess.run(["qemu-img", "create", "-q", "-f", "luks", *key, base, "8M"], check=True)
    usage = f"<usage type='volume'><volume>{base}</volume></usage>"
    for host in fleet.uris:
        secret = f"<secret><uuid>{SECRET}</uuid>{usage}</secret>"
        fleet.connection(host).secretDefineXML(secret).setValue(b"word")
    allowed = ["disk/encryption", "source/encryption", "encryption/secret[passphrase]"]
    fleet.configure(list(fleet.uris), "guests", allow=[str(base.parent), *allowed])
    luks = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption>"
    return disk(base).replace("</disk>", f"{luks}</disk>")


def take_snapshot(domain, overlay):
    domain.snapshotCreateXML(
        f"""<domainsnapshot><disks>
        <disk name='vda'><source file='{overlay}'/></disk></disks></domainsnapshot>""",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
    )


def top_of(domain, flags=0):
    return ElementTree.fromstring(domain.XMLDesc(flags)).find("devices/disk/source").get("file")


def test_a_domain_is_defined_when_it_first_runs_and_has_its_autostart(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    assert fleet.copy(host, "web") == Copy("running", True, True)
    empty_run_dir(lab, host)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    wait_for(lambda: fleet.copies("web") == {host: Copy("running", True, True)}, 20)


def test_a_definition_that_cannot_be_written_aborts_the_move(lab):
    """libvirt then forgets the arriving domain, and leaves its QEMU running."""
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drafts = [lab.layout.host(host).libvirt / "etc/qemu/web.xml.new" for host in DESTINATIONS]
    for draft in drafts:
        draft.mkdir(parents=True)
    drain = lab.start_drain("r01")
    wait_for(lambda: "web.xml.new" in fleet.log(SOURCE))
    assert {line["host"] for line in lab.log("web")} == {SOURCE}
    for draft in drafts:
        draft.rmdir()
    assert drain.wait(300) == 0
    ((host, copy),) = fleet.copies("web").items()
    assert copy == Copy("running", True, False) and boots(lab, "web") == 1
    assert list(qemu_processes(lab, "web").values()) == [host]


@pytest.mark.parametrize(
    "make_disk, stops", [(plain_disk, False), (plain_disk, True), (encrypted_disk, False)]
)
def test_a_snapshot_before_the_commit_is_in_the_definition(lab, make_disk, stops):
    fleet, overlay = Fleet(lab), lab.layout.guests / "overlay"
    start(lab, fleet, "db", devices=make_disk(fleet))
    drain, host = arrive_without_a_daemon(fleet, "db")
    domain = fleet.domain(host, "db")
    take_snapshot(domain, overlay)
    if stops:
        domain.destroy()
    lab.command("undo", "kill")
    assert drain.wait(300) == (3 if stops else 0)
    assert list(fleet.copies("db")) == [host]
    if not stops:
        domain.destroy()
    assert top_of(start_when_settled(domain)) == str(overlay)


@pytest.mark.parametrize("stops", [False, True])
def test_an_edit_before_the_commit_stands(lab, stops):
    """The administrator points the definition back at the base image."""
    fleet = Fleet(lab)
    definition = start(lab, fleet, "db", devices=plain_disk(fleet)).XMLDesc(INACTIVE)
    drain, host = arrive_without_a_daemon(fleet, "db")
    domain = fleet.domain(host, "db")
    base = top_of(domain)
    take_snapshot(domain, lab.layout.guests / "overlay")
    if stops:
        domain.destroy()
    domain.connect().defineXML(definition)
    lab.command("undo", "kill")
    assert drain.wait(300) == (3 if stops else 0)
    assert list(fleet.copies("db")) == [host]
    assert top_of(domain, INACTIVE) == base


def test_autostart_that_is_switched_off_before_the_commit_stays_off(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", "resumed") as (drain, _, host):
        lab.command("strike", "pause", "store-quorum")
    wait_for(lambda: fleet.copy(host, "web") == Copy("running", True, True))
    fleet.domain(host, "web").setAutostart(False)
    lab.command("undo", "pause")
    assert drain.wait(300) == 0
    wait_for(lambda: not move_files(lab))
    assert fleet.copies("web") == {host: Copy("running", True, False)}


def test_autostart_that_is_switched_off_while_the_destination_has_no_daemon_stays_off(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    fleet.domain(host, "web").setAutostart(False)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.wait_until_at_rest("web", Copy("running", True, False)) == host


def test_autostart_that_is_switched_off_at_the_destination_in_the_pause_stays_off(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    with ThreadPoolExecutor() as pool:
        with drain_held(lab, "web", "paused") as (drain, _, host):
            domain = libvirt.open(fleet.uris[host]).lookupByName("web")
            assert domain.autostart()  # or libvirt would ignore the next call
            switched = pool.submit(domain.setAutostart, False)
        switched.result()
    assert drain.wait(300) == 0
    assert fleet.wait_until_at_rest("web", Copy("running", True, False)) == host


def test_a_domain_that_is_undefined_as_it_arrives_has_a_definition_at_its_commit(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    fleet.domain(host, "web").undefine()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.copies("web") == {host: Copy("running", True, True)}
    wait_for(lambda: any(event["kind"] == "redefined" for event in lab.events("web")))
