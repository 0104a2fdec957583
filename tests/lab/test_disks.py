"""An emulated disk loses what was not synced, and nothing else."""

import os
from types import SimpleNamespace

import pytest
from gangway_lab import linux
from gangway_lab.disks import LoopDisk

pytestmark = pytest.mark.skipif(not LoopDisk.available(), reason="needs root and loop devices")


def save(file, text):
    draft = file.with_suffix(".new")
    draft.write_text(text)
    linux.tool("sync", draft)
    draft.rename(file)
    linux.tool("sync", file.parent)


def test_a_mount_that_outlives_a_loss_of_power_cannot_write_to_the_disk(tmp_path):
    """Any mount namespace that was made meanwhile, such as another lab's, keeps it alive."""
    files = SimpleNamespace(data_dir=tmp_path / "data", disk_image=tmp_path / "image")
    disk = LoopDisk(files, host_memory=0)
    try:
        save(files.data_dir / "epochs", "old")
        old_mount = os.open(files.data_dir, os.O_RDONLY)
        disk.lose_power()
        disk.recover()
        save(files.data_dir / "epochs", "new")
        save(files.data_dir / "other", "new")
        linux.tool("mount", "-o", "remount,ro", files.data_dir)  # so no journal repairs the damage
        linux.unmount(files.data_dir)
        os.close(old_mount)
        # Another lab may keep the new mount alive too, and `mount` would then use its device.
        linux.tool("cp", "--sparse=always", files.disk_image, tmp_path / "copy")
        linux.tool("mount", "-o", "loop,ro", tmp_path / "copy", files.data_dir)
        found = {file.name: file.read_text() for file in files.data_dir.iterdir()}
        assert found == {"epochs": "new", "other": "new"}
    finally:
        linux.unmount(files.data_dir)
