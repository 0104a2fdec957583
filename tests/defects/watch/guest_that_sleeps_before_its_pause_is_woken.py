"""A guest goes to sleep (S3) just before the pause of its move. It is awake after the drain, although nobody
has asked for that. With `control` it goes to sleep earlier in the last rounds.
"""

# Open: QEMU 7.2 wakes a guest to save it.
# Breaks: H2

import threading

import libvirt
from rounds_lab import CONTROL, standing_still

from harness import wait_for
from last_rounds import SLEEP, Guest
from libvirt_relay import relay_calls
from small import A, end_of, in_last_rounds, notes_on, patient, run, soon
from virt import move_files

GET_STATE = 212


def case(lab, fleet):
    is_parked, is_due, has_slept, may_look = (threading.Event() for _ in range(4))

    # The daemon writes its note after its last look at the guest, and then lifts QEMU's rate limit.
    def hold(procedure, message):
        if is_parked.is_set() and notes_on(lab, A, "hold"):
            if b"max-bandwidth" in message:
                is_due.set()
                has_slept.wait()
            elif procedure == GET_STATE:
                may_look.wait()
        return message

    patient(lab, fleet)
    relay_calls(lab, fleet, A, hold)
    guest = Guest(fleet, "web", SLEEP, "<pm><suspend-to-mem enabled='yes'/></pm>", halts=False)
    is_asleep = lambda: guest.domain.state()[0] == libvirt.VIR_DOMAIN_PMSUSPENDED

    def fall_asleep():
        guest.obey()
        wait_for(is_asleep)

    with in_last_rounds(lab, fleet, "web", "r01") as drain:
        wait_for(lambda: standing_still(guest.domain))
        fall_asleep() if CONTROL else is_parked.set()
    if not CONTROL:
        assert is_due.wait(60)
        fall_asleep()
        has_slept.set()
        soon(lambda: not is_asleep(), 5)
        may_look.set()
    end_of(lab, drain)
    wait_for(lambda: not move_files(lab) and len(fleet.copies("web")) == 1)
    ((host, copy),) = fleet.copies("web").items()
    return copy.state == "running", f"web had gone to sleep, and is {copy.state} on {host}"


run(case, hosts=(1, 1))
