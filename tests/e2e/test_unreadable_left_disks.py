"""A check of a source's old disks that could not be made is not reported as made."""

import fcntl
import json
import os
import struct
import subprocess

import pytest
from harness import BIN, needs_root, wait_for
from local_files import SOURCE
from running_disks import RunningFleet

pytestmark = [needs_root, pytest.mark.long]

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2  # every read then gives EIO


def test_the_check_is_skipped_if_the_old_disks_cannot_be_read(lab):
    fleet = RunningFleet(lab)
    _, released = fleet.drain_until("handed over")
    folder = os.open(fleet.images(SOURCE), os.O_RDONLY)
    assert os.fstat(folder).st_dev != lab.folder.stat().st_dev, "the host has no disk of its own"
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(folder)
    released.set()

    def committed():  # the drain may not have ended, and so the command's status varies
        command = [BIN / "gangway", "--config", lab.layout.client_config, "drains", "report"]
        report = subprocess.run([*command, "--json"], stdout=subprocess.PIPE).stdout
        return [move for move in json.loads(report)["moves"] if move["outcome"] == "COMMITTED"]

    (move,) = wait_for(committed)
    assert "checking its old disks" in fleet.log(SOURCE)
    assert move["source_check"] == "SKIPPED"
