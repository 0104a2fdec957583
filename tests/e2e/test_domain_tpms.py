"""libvirt deletes the TPM of a transient domain that ends. No guest loses its keys to that."""

import shutil
import subprocess

import pytest
from domains import TPM, Fleet, disk
from gangway_lab import processes
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, boots, drain_held, start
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


def test_a_restart_that_fails_at_first_keeps_a_shared_tpm(lab):
    fleet = fleet_that_shares_tpms(lab)
    volume = lab.layout.guests / "volume"
    volume.write_bytes(bytes(1 << 20))
    start(lab, fleet, "web", devices=TPM + disk(volume))
    certificate = fleet.tpm_certificate(SOURCE, "web")
    lab.gangway("cordon", "r02")
    fleet.cut_power(SOURCE)
    # As an NFS server keeps the lock of a dead host.
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["qemu-io", "-f", "raw", volume], **pipes) as lock:
        assert lock.stdout.read(7) == b"qemu-io"
        lab.gangway("uncordon", "r02")
        wait_for(lambda: "lock" in lab.vms()["web"].get("last_error", ""))
    wait_for(lambda: fleet.running().get("web", SOURCE) != SOURCE)
    assert fleet.tpm_certificate(fleet.running()["web"], "web") == certificate


def test_a_domain_that_dies_as_it_arrives_is_rebooted_with_its_tpm(lab):
    fleet = Fleet(lab, tpms=True)
    start(lab, fleet, "web", devices=TPM)
    certificate = fleet.tpm_certificate(SOURCE, "web")
    with drain_held(lab, "web", "resumed") as (drain, qemu, _):
        processes.kill([qemu])
    drain.wait(300)
    wait_for(lambda: list(fleet.copies("web").values()) == [RUNNING])
    assert boots(lab, "web") == 2
    (host,) = fleet.copies("web")
    assert fleet.tpm_certificate(host, "web") == certificate
