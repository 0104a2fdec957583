"""A domain is changed while no daemon looks, or while it is moving."""

import pytest
from domains import TPM, Fleet
from harness import needs_root, wait_for
from test_domain_definitions import A, qcow2, state_dir
from test_domain_hooks import gate_in
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]


def test_a_renamed_domain_is_listed_once_and_moves(lab):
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
    domain.snapshotCreateXML("<domainsnapshot/>")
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
