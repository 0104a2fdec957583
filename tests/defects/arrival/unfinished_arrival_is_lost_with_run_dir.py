"""The destination's daemon dies after a domain's handover is decided and before Finish, so libvirt
ends the copy there, which has never run. Its run_dir is emptied. The source's intact copy must run
on. With `control`, run_dir stays. With `unknown`, the note beside libvirt's state is lost as well,
and the domain must at least be startable.
"""

import functools
import sys
import threading

from common import notes_on
from harness import wait_for
from libvirt_relay import relay_calls
from small import B, B2, ask, hosts_running, run, soon
from test_domain_arrivals import boots, drain_held, start
from test_domain_unsettled import start_when_settled
from test_held_copies import empty_run_dir
from virt import qemu_processes


def case(lab, fleet):
    has_paused, is_held, has_died = (threading.Event() for _ in range(3))

    def lose_calls_after_the_handover(host, _, message):
        is_call = message[16:20] == bytes(4)  # and no part of a stream
        if not (is_call and has_paused.is_set() and lab.vms()["web"]["host"] == host):
            return message
        is_held.set()
        has_died.wait()
        return b""

    for host in B, B2:
        relay_calls(lab, fleet, host, functools.partial(lose_calls_after_the_handover, host))
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", "paused") as (drain, qemu, destination):
        has_paused.set()
    assert is_held.wait(120)
    lab.command("strike", "kill", destination)
    has_paused.clear()
    has_died.set()
    wait_for(lambda: qemu not in qemu_processes(lab, "web"))
    if "control" not in sys.argv:
        empty_run_dir(lab, destination)
    if "unknown" in sys.argv:
        (note,) = notes_on(lab, destination, "arrival")
        note.unlink()
    lab.command("undo", "kill")
    status = drain.wait(200)
    if "unknown" in sys.argv:
        start_when_settled(fleet.domain(*fleet.copies("web"), "web"))
    runs = soon(lambda: hosts_running(fleet, "web"), 30)
    events = [(each["kind"], each["subject"]) for each in ask(lab, "events")]
    is_intact = "unknown" in sys.argv or boots(lab, "web") == 1
    return not (runs and is_intact), (
        f"the drain exited with {status}; its copies are {fleet.copies('web')}; "
        f"it is listed as {lab.vms().get('web')}; events: {events}"
    )


run(case)
