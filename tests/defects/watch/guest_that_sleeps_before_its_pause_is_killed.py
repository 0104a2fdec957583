"""A guest goes to sleep (S3) just before the pause of its move, under libvirt 11.3 and QEMU 10. It may be
refused or moved. But it must still be there after the drain, and `virsh dompmwakeup` must wake it.

With `control`, it goes to sleep earlier in the last rounds. With `libvirt9` the move hangs instead."""

# Slow: five drains, each of which races for the moment

import sys

import libvirt
import rounds_lab
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from small import A, end_of, image, in_last_rounds, patient, run, soon, with_breakpoints
from tiny import hmp, moves
from virt import has_no_job, move_files

CODE = bytes.fromhex(
    "31c08ed88ec0"  # xor ax, ax; mov ds, ax; mov es, ax
    "fb90"  # again: sti; nop
    "b80102bb007eb90200ba8000cd13"  # read the second sector to 0x7e00
    "31f68736007e85f674e6"  # take its first word into si, and leave 0; jz again
    "b80103cd13"  # write the sector back
    "89f0ba0406efebd9"  # write si to ACPI's control register; jmp again
)
NOTHING, SLEEP = b"\x01\x00", b"\x00\x24"
TRIES = 5


def case(lab, fleet):
    patient(lab, fleet)
    for name in (f"web-{number}" for number in range(1, TRIES + 1)):
        with_breakpoints(lab, name)
        boot = image(lab.layout.guests / f"{name}.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
        fleet.start(A, name, "<pm><suspend-to-mem enabled='yes'/></pm>", disk_xml(boot))

        def obeys(order):
            with open(boot, "r+b") as file:
                file.seek(512)
                file.write(order)
            return soon(lambda: boot.read_bytes()[512:514] == b"\0\0", 15)

        assert obeys(NOTHING)
        wait_for(lambda: fleet.running().get(name) == A)
        if IS_CONTROL:
            with in_last_rounds(lab, fleet, name, "r01") as drain:
                assert obeys(SLEEP)
        else:
            drain = rounds_lab.drain_and_act_just_before_the_pause(
                lab, fleet, name, lambda: obeys(SLEEP)
            )
        if not soon(lambda: drain.poll() is not None, 75):
            domain = fleet.domain(A, name)
            print(*fleet.log(A).splitlines()[-3:], sep="\n")
            assert not has_no_job(domain)
            return True, (
                f"after 75 s the move hangs, and libvirt still has its job. libvirt says "
                f"{fleet.copy(A, name).state}, and QEMU says {hmp(domain, 'info status').strip()}"
            )
        print(name, end_of(lab, drain), [move["reason"] or move["outcome"] for move in moves(lab)])
        wait_for(lambda: not move_files(lab) and len(fleet.copies(name)) == 1)
        ((host, copy),) = fleet.copies(name).items()
        try:
            if copy.state == "suspended":
                fleet.domain(host, name).pMWakeup()
        except libvirt.libvirtError as error:
            print(error, "; QEMU says:", hmp(fleet.domain(host, name), "info status").strip())
        if copy.state == "shut off" or not obeys(NOTHING):
            log = lab.layout.host(host).libvirt / f"log/libvirt/qemu/{name}.log"
            print(*log.read_text().splitlines()[-3:], sep="\n")
            events = [event["kind"] for event in lab.events(name)]
            return (
                True,
                f"after the drain {name} is {copy.state} and does not work; events {events}",
            )
        fleet.domain(host, name).destroy()
    return False, f"the guest could be woken after each of {TRIES} drains"


if "libvirt9" not in sys.argv:
    rounds_lab.use_libvirt_11()
run(case, hosts=(1, 1))
