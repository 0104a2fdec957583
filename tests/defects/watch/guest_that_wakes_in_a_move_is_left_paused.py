"""A guest goes to sleep (S3) in the first round of its move. It is woken, as by a key or its alarm clock,
just after the move's last job has begun. Nobody suspends it, so it must run after the drain.

The moment lasts some milliseconds. So the source's daemon is stopped in it, until the guest is awake.
With `control`, the guest is woken before that job. Another argument: `libvirt11`."""

# Slow: five drains, each of which races for the moment

import os
import signal

import libvirt
from rounds_lab import CONTROL as IS_CONTROL
from rounds_lab import in_first_round

from disk_jobs import disk_xml
from harness import wait_for
from small import A, end_of, image, patient, run, soon
from tiny import hmp, moves
from virt import move_files

CODE = bytes.fromhex(
    "31c08ed88ec0"  # xor ax, ax; mov ds, ax; mov es, ax
    "fbf4"  # again: sti; hlt
    "b80102bb007eb90200ba8000cd13"  # read the second sector to 0x7e00
    "31f68736007e85f674e6"  # take its first word into si, and leave 0; jz again
    "b80103cd13"  # write the sector back
    "89f0ba0406efebd9"  # write si to ACPI's control register; jmp again
)
MAY_SLEEP = "<pm><suspend-to-mem enabled='yes'/></pm>"
TRIES = 5


def case(lab, fleet):
    patient(lab, fleet)
    daemon = lab.hosts()[A]["pid"]
    for name in (f"web-{number}" for number in range(1, TRIES + 1)):
        boot = image(lab.layout.guests / name / "boot.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
        domain = fleet.start(A, name, MAY_SLEEP, disk_xml(boot))
        wait_for(lambda: fleet.running().get(name) == A)

        def wake():
            hmp(domain, "system_wakeup")
            wait_for(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING)

        with in_first_round(lab, fleet, "r01") as drain:
            with open(boot, "r+b") as file:
                file.seek(512)
                file.write(b"\x00\x24")
            wait_for(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_PMSUSPENDED)
            if IS_CONTROL:
                wake()
            aborts = fleet.log(A).count("aborted: ")
        if not IS_CONTROL:
            # The image gets a hard link once the job has begun.
            is_linked = lambda: any(os.stat(boot).st_nlink > 1 for _ in range(20000))
            while not is_linked() and fleet.log(A).count("aborted: ") == aborts:
                assert drain.poll() is None
            os.kill(daemon, signal.SIGSTOP)
            try:
                wake()
            finally:
                os.kill(daemon, signal.SIGCONT)
        status = end_of(lab, drain)[0]
        print(
            f"{name}: the drain exits with {status}:",
            [m["reason"] or m["outcome"] for m in moves(lab)],
        )
        wait_for(lambda: not move_files(lab))
        states = lambda: {host: copy.state for host, copy in fleet.copies(name).items()}
        if not soon(lambda: list(states().values()) == ["running"], 20):
            listed = lab.vms()[name]["state"]
            return True, f"20 s after the drain {name} is {states()}, and is listed as {listed}"
    return False, f"the guest ran after each of {TRIES} drains"


run(case, hosts=(1, 1))
