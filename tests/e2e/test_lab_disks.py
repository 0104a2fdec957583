"""The lab's local disks: its audit must pass right ones, and find each kind of wrong one."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from gangway_lab import disk_check, libvirt_host, local_disks
from harness import BIN, execute, needs_root, wait_for
from virt import cluster

pytestmark = [needs_root, pytest.mark.long]

ROOT = Path(__file__).parents[2]
HOST, MIB = "r01-h01", 1 << 20
OVERLAY = {"size": "256MiB", "uses": "8MiB", "base": "os", "pools": {"os": 0.5}, "dirty": "400kB/s"}
RAW = {"size": "128MiB", "uses": "8MiB", "format": "raw", "dirty": "1MB/s", "hot": 0.5}


@pytest.fixture(autouse=True)
def programs_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", f"{BIN}:{os.environ['PATH']}")


def with_disks(*disks, count=1, **base):
    qemu = {"role": "scripted", "uses": "8MiB"}
    family = {"name": "db", "rack": "r01", "count": count, "memory": "192MiB", "qemu": qemu}
    document = cluster(family | {"disks": list(disks)})
    return document | {"bases": {"os": {"size": "16MiB", **base}}}


class Domain:
    def __init__(self, lab, *disks):
        lab.up(with_disks(*disks))
        self.lab, self.guest = lab, lab.layout.load_scenario().guests[0]
        paths = (local_disks.path(self.guest, disk) for disk in self.guest.family.disks)
        self.files = [local_disks.on_host(lab.layout, HOST, path) for path in paths]

    def virsh(self, verb):
        libvirt_host.virsh(self.lab.layout.host(HOST), verb, self.guest.name)

    def let_it_write(self):
        flushed = lambda: disk_check.flushed_writes(self.lab.layout, self.guest)
        before = flushed()
        wait_for(lambda: all(now > then + 20 for now, then in zip(flushed(), before)))

    def problems(self):
        return "\n".join(disk_check.problems(self.lab.layout, self.guest, HOST))

    def violations(self):
        execute("gangway-lab", "audit", "--dir", self.lab.layout.root, status=4)
        return "\n".join(json.loads(self.lab.layout.report.read_text())["audit"]["violations"])


def overwrite(file, at, content):
    with open(file, "r+b") as out:
        os.pwrite(out.fileno(), content, at)
        os.fsync(out.fileno())


def test_flushed_writes_outlast_a_loss_of_power(lab):
    domain = Domain(lab, OVERLAY, RAW)
    lab.command("strike", "power-loss", HOST)
    assert not domain.problems()
    lab.command("undo")
    assert 16 * MIB < lab.audit()["disk_bytes"] < 48 * MIB
    domain.let_it_write()
    assert not domain.problems()


def test_the_audit_finds_one_lost_write(lab):
    """It takes the place back to what it held at first, and leaves all later writes."""
    domain = Domain(lab, RAW | {"hot": 0, "size": "8GiB"})  # so that no write comes there again
    spec = lab.layout.disk_spec(domain.guest.name, "vda")
    for writes in (0, 1):
        out = lab.folder / f"after-{writes}"
        execute("gangway-guest", "disk", "--spec", spec, "--writes", writes, "--out", out)
    differ = ["qemu-img", "compare", lab.folder / "after-0", lab.folder / "after-1"]
    at = int(subprocess.run(differ, capture_output=True).stdout.split()[-1].strip(b"!"))
    with open(lab.folder / "after-0", "rb") as first:
        overwrite(domain.files[0], at, os.pread(first.fileno(), 16 << 10, at))
    found = domain.violations()
    assert "lacks 1 of its" in found and f"4 wrong blocks from byte {at}" in found
    assert "vda did not give the guest back what it had written" in found


def test_the_audit_finds_a_stale_copy_also_after_the_guest_has_written_all_of_it_again(lab):
    domain = Domain(lab, OVERLAY)
    domain.virsh("suspend")
    shutil.copyfile(domain.files[0], lab.folder / "stale")
    domain.virsh("resume")
    domain.let_it_write()
    lab.command("strike", "power-loss", HOST)
    overwrite(domain.files[0], 0, (lab.folder / "stale").read_bytes())
    assert "vda on r01-h01 lacks" in domain.problems()
    lab.command("undo")
    assert "vda was booted with" in domain.violations()
    domain.let_it_write()
    assert "lacks" not in domain.problems() and "vda was booted with" in domain.problems()


def test_the_audit_finds_another_base_a_filled_hole_and_a_missing_file(lab):
    domain = Domain(lab, OVERLAY | {"uses": "0MiB", "dirty": "0kB/s"}, {**RAW, "dirty": "0kB/s"})
    assert not domain.problems()
    overwrite(domain.files[0].with_name("os.base"), MIB, b"other")
    with open(domain.files[1], "rb") as raw:
        hole = os.lseek(raw.fileno(), 0, os.SEEK_HOLE) + (64 << 10)
    overwrite(domain.files[1], hole, b"old data")
    found = domain.problems().splitlines()
    assert [line.split("has ")[1] for line in found] == [
        f"1 wrong blocks from byte {at}" for at in (MIB, hole)
    ]
    domain.files[1].unlink()
    assert "vdb cannot be read on r01-h01" in domain.problems()


def test_virsh_copies_the_disks_and_a_missing_base(lab):
    scenario = lab.write(with_disks(OVERLAY, RAW, count=2, racks=["r01"], size="128MiB"))
    command = [sys.executable, ROOT / "bench/libvirt/compare", lab.folder / "results"]
    command += [
        "--scenario",
        scenario,
        *"--cap 1Gbps --runs 1 --way virsh --settings 2 0 0".split(),
    ]
    # An empty overlay means this machine's own libvirt.
    environment = {"GANGWAY_LAB_OVERLAY": "", **os.environ, "GANGWAY_BIN": str(BIN)}
    subprocess.run(command, check=True, env=environment, timeout=600)
    report = json.loads((lab.folder / "results/1Gbps-virsh-1.json").read_text())
    assert report["audit"] == {"passed": True, "violations": []}
    assert len(report["pauses"]) == 2 and report["all_cpu_seconds"] > 0
    least = 128 * MIB + report["disk_bytes"]
    assert least < report["core_bytes"]
