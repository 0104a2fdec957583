"""A domain has <on_poweroff>restart</on_poweroff>. Its guest powers off just before the pause of its move.
It must be restarted, on either host.

With `control`, it powers off earlier in the last rounds. Another argument: `libvirt11`."""

# Slow: five drains, each of which races for the moment

import rounds_lab
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from small import A, end_of, hosts_running, image, in_last_rounds, patient, run, soon
from small import with_breakpoints
from tiny import moves

CODE = bytes.fromhex(
    "31c08ed88ec0"  # xor ax, ax; mov ds, ax; mov es, ax
    "fb90"  # again: sti; nop
    "b80102bb007eb90200ba8000cd13"  # read the second sector to 0x7e00
    "31f68736007e85f674e6"  # take its first word into si, and leave 0; jz again
    "b80103cd13"  # write the sector back
    "89f0ba0406efebd9"  # write si to ACPI's control register; jmp again
)
NOTHING, POWER_OFF = b"\x01\x00", b"\x00\x20"
TRIES = 5


def case(lab, fleet):
    patient(lab, fleet)
    for name in (f"web-{number}" for number in range(1, TRIES + 1)):
        with_breakpoints(lab, name)
        boot = image(lab.layout.guests / f"{name}.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
        fleet.start(A, name, "<on_poweroff>restart</on_poweroff>", disk_xml(boot))

        def obeys(order):
            with open(boot, "r+b") as file:
                file.seek(512)
                file.write(order)
            return soon(lambda: boot.read_bytes()[512:514] == b"\0\0", 15)

        assert obeys(NOTHING)
        wait_for(lambda: fleet.running().get(name) == A)
        if IS_CONTROL:
            with in_last_rounds(lab, fleet, name, "r01") as drain:
                assert obeys(POWER_OFF)
        else:
            drain = rounds_lab.drain_and_act_just_before_the_pause(
                lab, fleet, name, lambda: obeys(POWER_OFF)
            )
        print(name, end_of(lab, drain), [move["reason"] or move["outcome"] for move in moves(lab)])
        if not (soon(lambda: hosts_running(fleet, name), 15) and obeys(NOTHING)):
            states = {host: copy.state for host, copy in fleet.copies(name).items()}
            events = [event["kind"] for event in lab.events(name)]
            return True, f"after the drain {name} is {states}, with the events {events}"
    return False, f"the guest was restarted in each of {TRIES} drains"


run(case, hosts=(1, 1))
