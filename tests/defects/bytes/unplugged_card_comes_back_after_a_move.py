"""A network card is detached with `virsh detach-device-alias --live --config`. The guest takes its
time, and releases the card just before the pause of a move. After the drain the card must be gone.

With `control`, the guest releases it just before the drain. Another argument: `libvirt11`."""

# Breaks: A1 A2

import libvirt
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from last_rounds import HeldCalls
from small import A, CONFIG, INACTIVE, end_of, hosts_running, image, patient, run
from small import soon, start_drain, with_breakpoints
from tiny import hmp, moves

CARD = """<interface type='bridge'><source bridge='guests'/><model type='e1000'/>
    <alias name='ua-card'/><address type='pci' bus='0' slot='8' function='0'/></interface>"""
CODE = bytes.fromhex(
    "31c08ed88ec0"  # xor ax, ax; mov ds, ax; mov es, ax
    "fb90"  # again: sti; nop
    "b80102bb007eb90200ba8000cd13"  # read the second sector to 0x7e00
    "803e007e0074e9"  # while its first byte is 0: again
    "66b800010000ba08ae66ef"  # eject slot 8, as ACPI's _EJ0 does
    "c606000501"  # note that at 0x500
    "f4ebfd"  # idle
)
TRIES = 4


def case(lab, fleet):
    patient(lab, fleet)
    calls = HeldCalls(lab, fleet)
    has_card = lambda domain: "device   8" in hmp(domain, "info pci")
    for name in (f"web-{number}" for number in range(1, TRIES + 1)):
        with_breakpoints(lab, name)
        boot = image(lab.layout.guests / f"{name}.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
        domain = fleet.start(A, name, devices=disk_xml(boot) + CARD)
        wait_for(lambda: domain.memoryPeek(0x7C00, 8, libvirt.VIR_MEMORY_PHYSICAL) == CODE[:8])
        domain.detachDeviceAlias("ua-card", libvirt.VIR_DOMAIN_AFFECT_LIVE | CONFIG)
        wait_for(lambda: fleet.running().get(name) == A)

        def release():
            with open(boot, "r+b") as file:
                file.seek(512)
                file.write(b"\1")

        if IS_CONTROL:
            release()
            wait_for(lambda: "ua-card" not in domain.XMLDesc())
        with calls.before_the_stop(lambda: start_drain(lab, "r01")) as drain:
            release()
            wait_for(lambda: not has_card(domain))
        status = end_of(lab, drain)[0]
        print(
            f"{name}: the drain exits with {status}:",
            [move["reason"] or move["outcome"] for move in moves(lab)],
        )
        (host,) = hosts_running(fleet, name)
        moved = fleet.domain(host, name)
        wait_for(lambda: moved.memoryPeek(0x500, 1, libvirt.VIR_MEMORY_PHYSICAL) == b"\1")
        if not soon(lambda: not has_card(moved) and "ua-card" not in moved.XMLDesc(), 10):
            return True, (
                f"{name} was paused without its card, and runs on {host} with it: in QEMU "
                f"{has_card(moved)}, in the live XML {'ua-card' in moved.XMLDesc()}, "
                f"in the definition {'ua-card' in moved.XMLDesc(INACTIVE)}"
            )
    return False, f"the card was gone after each of {TRIES} drains"


run(case, hosts=(1, 1))
