"""What a domain's record does not say: it was changed unseen, or an earlier release wrote it."""

import json
from base64 import b64decode

import libvirt
import pytest
from domains import TPM, Fleet
from harness import etcdctl, needs_root, wait_for
from test_domain_arrivals import keep_writers_out
from test_domain_definitions import (
    A,
    B,
    B2,
    allow_replacing,
    disk_of,
    events,
    put_hidden_overlay,
    qcow2,
)
from test_domain_definitions import publish, state_dir, unobserved_until_power_loss
from test_domain_hooks import gate_in
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]


def test_failed_restarts_touch_no_definition_and_wait_for_a_newer_one(lab):
    fleet = Fleet(lab)
    allow_replacing(lab, fleet, [B, B2])
    domain = fleet.start(A, "db", devices=qcow2(lab, "base"))
    for host in (B, B2):
        fleet.connection(host).defineXML(domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE))
    fleet.wait_until_listed({"db": A})
    lab.gangway("cordon", "r02")
    with unobserved_until_power_loss(lab, fleet, A):
        overlay = put_hidden_overlay(lab, domain)

    def failures():
        return fleet.log(A).count("cannot start")

    with open(lab.layout.guests / "apart" / overlay) as top:
        with open(lab.layout.guests / "base") as base:
            keep_writers_out(base)
            keep_writers_out(top)
            lab.gangway("uncordon", "r02")
            wait_for(lambda: events(lab, "not_started", "db"))
            for host in (B, B2):
                assert fleet.copy(host, "db").persistent
            lab.command("undo")
            wait_for(lambda: f"{A} could not start it" in lab.vms()["db"].get("last_error", ""))
        before = failures()
        wait_for(lambda: failures() >= before + 2 or fleet.running())
        assert not fleet.running()
    fleet.wait_until_listed({"db": A})
    assert disk_of(fleet.domain(A, "db")) == overlay
    wait_for(lambda: not lab.vms()["db"].get("last_error"))


def test_a_renamed_domain_has_one_record(lab):
    fleet = Fleet(lab)
    domain = fleet.start(A, "old")
    fleet.wait_until_listed({"old": A})
    lab.command("strike", "kill", A)
    domain.destroy()
    domain.rename("new")
    fleet.domain(A, "new").create()
    lab.command("undo")
    fleet.wait_until_listed({"new": A})
    assert fleet.copies("new") == {A: Copy("running", True, False)}
    fleet.drain("r01")
    assert list(fleet.copies("new").values()) == [Copy("running", True, False)]


def test_a_snapshot_in_a_move_is_not_left_behind(lab):
    fleet = Fleet(lab)
    fleet.configure([A], "hooks", timeout="45s", before_move=["sh", "-c", gate_in(lab)])
    domain = fleet.start(A, "db", devices=qcow2(lab, "base"))
    fleet.wait_until_listed({"db": A})
    drain = lab.start_drain("r01")
    wait_for((lab.folder / "at-gate-db").exists)
    publish(lab, A, domain, lambda: domain.snapshotCreateXML("<domainsnapshot/>"))
    (lab.folder / "open").touch()
    assert drain.wait(300) == 3
    wait_for(lambda: fleet.copies("db") == {A: Copy("running", True, False)})
    assert domain.snapshotNum() == 1


def test_a_source_keeps_a_copy_of_the_tpm_that_libvirt_deletes(lab):
    fleet = Fleet(lab, tpms=True)
    domain = fleet.start(A, "win", devices=TPM)
    fleet.wait_until_listed({"win": A})
    certificate = fleet.tpm_certificate(A, "win")
    fleet.drain("r01")
    assert fleet.tpm_certificate(fleet.running()["win"], "win") == certificate
    left = list(state_dir(lab, A).glob(f"*/{domain.UUIDString()}/*/tpm2-00.permall"))
    assert any(certificate in file.read_bytes() for file in left)


def test_a_domain_that_an_earlier_release_recorded_waits_for_its_host(lab):
    fleet = Fleet(lab)
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    lab.command("strike", "kill", A)
    key = "/gangway/guests/db"
    record = b64decode(json.loads(etcdctl(lab, "get", key, "-w", "json"))["kvs"][0]["value"])
    lists_boot_needs = b"\xc8\x0c"  # the field's tag, which comes after the domain's needs
    at = record.index(lists_boot_needs + b"\1", record.index(b"machine qemu")) + 2
    earlier = record[6:at] + b"\0" + record[at + 1 :]  # nor did it write a checksum
    etcdctl(lab, "put", key, value=earlier)

    fleet.cut_power(A)
    wait_for(lambda: "an earlier release" in lab.vms()["db"].get("last_error", ""))
    lab.gangway("vm", "reboot", "db")
    wait_for(lambda: fleet.running().get("db") in (B, B2))


def test_a_renamed_domain_loses_its_old_record_although_it_has_been_taken_up_again(lab):
    fleet = Fleet(lab)
    domain = fleet.start(A, "old")
    fleet.wait_until_listed({"old": A})
    key = "/gangway/guests/old"
    record = b64decode(json.loads(etcdctl(lab, "get", key, "-w", "json"))["kvs"][0]["value"])
    domain.destroy()
    domain.rename("new")
    fleet.domain(A, "new").create()
    fleet.wait_until_listed({"new": A})
    lab.command("strike", "kill", A)
    etcdctl(lab, "put", key, value=record)  # as if it had not been given up first
    lab.command("undo", "kill")
    wait_for(lambda: not etcdctl(lab, "get", key, "--keys-only").strip())
    fleet.wait_until_listed({"new": A})
