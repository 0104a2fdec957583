"""A staged copy is only a hint, whatever has become of it or of its disk."""

import os

import libvirt
import pytest
from harness import needs_root
from local_files import DESTINATION, MIB, SOURCE
from running_disks import SIZE, RunningFleet
from test_local_disk_faults import bring_back

pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]


@pytest.mark.parametrize(
    "change", ["cleared", "cut short", "longer", "symbolic link", "hard link", "power-loss"]
)
def test_a_drain_after_a_staging_brings_the_disk_as_it_is(lab, change):
    fleet = RunningFleet(lab)
    fleet.write_noise(16 * MIB)
    lab.stage("r01")
    (hint,) = (
        fleet.images(DESTINATION) / name for name in fleet.hidden(DESTINATION, "data.raw.hint")
    )
    other = fleet.raw("other", host=DESTINATION)
    other.chmod(0o600)
    content = other.read_bytes()
    if change == "cleared":
        for size in MIB + 512, SIZE:
            fleet.domain(SOURCE, "db").blockResize(
                "vdb", size, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES
            )
        fleet.expected[1][MIB + 512 :] = bytes(SIZE - MIB - 512)
    if change == "cut short":
        os.truncate(hint, MIB + 77)
    if change == "longer":
        with open(hint, "r+b") as file:
            os.pwrite(file.fileno(), b"x" * MIB, SIZE - 100)
    if change.endswith("link"):
        hint.unlink()
        hint.symlink_to("other") if change == "symbolic link" else hint.hardlink_to(other)
    if change == "power-loss":
        fleet.sync()
        fleet.cut_power(DESTINATION, confirm=False)
        bring_back(fleet)
    lab.drain("r01")
    assert fleet.assert_whole_on_one_host() == DESTINATION
    assert (fleet.images(DESTINATION) / "db/data.raw").stat().st_size == SIZE
    assert other.read_bytes() == content
