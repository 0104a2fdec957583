"""libvirt deletes the TPM of a transient domain that ends. No guest loses its keys to that."""

import shutil

import pytest
from domains import TPM, Fleet
from gangway_lab import processes
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, assert_is_shut_off_and_starts, drain_held, start
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]

RUNNING = Copy("running", True, False)


def fleet_that_shares_tpms(lab):
    fleet = Fleet(lab, tpms=True)
    shared = lab.layout.guests / "swtpm"
    shared.mkdir(parents=True)
    for host in fleet.uris:
        own = lab.layout.host(host).libvirt / "lib/libvirt/swtpm"
        shutil.rmtree(own, ignore_errors=True)
        own.symlink_to(shared)
    return fleet


def test_a_drain_leaves_a_shared_tpm_alone(lab):
    fleet = fleet_that_shares_tpms(lab)
    start(lab, fleet, "web", devices=TPM)
    certificate = fleet.tpm_certificate(SOURCE, "web")
    lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
    wait_for(lambda: "aborted" in fleet.log(SOURCE))
    wait_for(lambda: fleet.copies("web") == {SOURCE: RUNNING})
    assert fleet.tpm_certificate(SOURCE, "web") == certificate
    assert "its TPM's state is on shared storage" in fleet.log(SOURCE)


def test_a_domain_that_dies_as_it_arrives_can_be_started_with_its_tpm(lab):
    fleet = Fleet(lab, tpms=True)
    start(lab, fleet, "web", devices=TPM)
    certificate = fleet.tpm_certificate(SOURCE, "web")
    with drain_held(lab, "web", "resumed") as (drain, qemu, _):
        processes.kill([qemu])
    drain.wait(300)
    host = assert_is_shut_off_and_starts(fleet, "web")
    assert fleet.tpm_certificate(host, "web") == certificate
