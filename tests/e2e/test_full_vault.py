"""A disk that the drain itself fills."""

import hashlib
import json
import os
import shutil
from pathlib import Path

import pytest
from harness import needs_root, scenario, vms, wait_for

MIB = 1 << 20
STILL = {"dirty": "0kB/s", "compress": 1.0, "zero": 0.0, "pools": {}}


def used(vault):
    return sum(log.stat().st_blocks * 512 for log in vault.glob("*.log"))


@pytest.mark.long
@needs_root
def test_a_vault_that_a_drain_has_filled_frees_itself(lab):
    """The resident leaves one host with memory, so one log holds an image and the garbage."""
    small = vms("small", 1, memory="1MiB", **STILL)
    large = vms("large", 1, memory="46MiB", **STILL)
    resident = vms("resident", 1, memory="48MiB", rack="r02", **(STILL | {"zero": 1.0}))
    lab.up(scenario(small, large, resident, hosts=(2, 2), host_memory="48MiB"))
    disks = [Path(lab.hosts()[host]["data_dir"]) for host in ("r02-h01", "r02-h02")]
    assert all(os.path.ismount(disk) for disk in disks)

    def ask(*arguments):
        return json.loads(lab.gangway(*arguments, "--json").stdout)

    # The drain books its disks as a move opens, so they must shrink after that.
    lab.gangway("drain", "r01", "--cap", "4Mbps", "--max-pause", "60s", "--detach")
    wait_for(lambda: lab.vms()["small-0001"]["image_hosts"])
    wait_for(lambda: all(used(disk / "vault") > 2 * MIB for disk in disks))
    for disk in disks:
        with open(disk / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 10 * MIB)
    lab.gangway("drains", "set-cap", "80Mbps")
    wait_for(lambda: ask("drains", "list")[0]["moves"]["aborted"])
    assert any(shutil.disk_usage(disk).free < MIB for disk in disks)

    lab.gangway("drains", "cancel")
    wait_for(lambda: all(used(disk / "vault") < 2 * MIB for disk in disks))
    lab.gangway("vm", "export-image", "small-0001", lab.folder / "image")
    digest = hashlib.sha256((lab.folder / "image").read_bytes()).hexdigest()
    assert digest == lab.log("small-0001")[-1]["sha256"]
    for disk in disks:
        (disk / "filler").unlink()
    lab.drain("r01")
