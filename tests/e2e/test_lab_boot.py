"""The lab's Linux boots in a way that QEMU's emulation of several processors survives."""

import pytest
from harness import needs_root
from virt import cluster, linux

pytestmark = [needs_root, pytest.mark.long]


def test_the_second_processor_starts_once_the_devices_have_their_addresses(lab):
    lab.up(cluster(linux("memory", vcpus=2), hosts=(1, 1)))
    console = lab.layout.guest_console("linux-0001").read_text().splitlines()
    assert [line for line in console if line.startswith("processors")] == [
        "processors that set the devices up: 0",
        "processors that work: 0-1",
    ]
