"""The lab gets a guest going that hangs as it starts."""

from dataclasses import replace
from pathlib import Path

from gangway_lab import libvirt_host, qemu_guests, scenario
from gangway_lab.layout import Layout


def test_a_hung_guest_with_two_processors_is_reset_once(tmp_path, monkeypatch):
    guest = scenario.load(Path(__file__).parents[2] / "scenarios/demo-libvirt.toml").guests[0]
    family = replace(guest.family, hardware=replace(guest.family.hardware, vcpus=2))
    layout, commands = Layout(tmp_path), []
    layout.guests.mkdir()
    console = layout.guest_console(guest.name)
    console.write_text("check memory ok\n")

    def virsh(_, *words):
        commands.append(words)
        console.write_text(console.read_text() + "check memory ok\ncheck web ok\n")

    monkeypatch.setattr(libvirt_host, "virsh", virsh)
    monkeypatch.setattr(qemu_guests, "_HUNG_AFTER", 0)
    qemu_guests.wait_until_working(layout, [replace(guest, family=family)])
    assert commands == [("reset", guest.name)]
