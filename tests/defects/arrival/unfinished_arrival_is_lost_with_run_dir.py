"""The destination's daemon dies after a domain's handover is decided and before Finish, so libvirt
ends the copy there, which has never run. Its run_dir is emptied. The source's intact copy must run
on. With `control`, run_dir stays. With `unknown`, the note beside libvirt's state is lost as well,
and the domain must at least be startable.
"""

import sys

from common import notes_on
from handover_lab import handed_over_unheard
from harness import wait_for
from small import ask, hosts_running, run, soon
from test_domain_arrivals import boots, start
from test_domain_unsettled import start_when_settled
from test_held_copies import empty_run_dir
from virt import qemu_processes


def case(lab, fleet):
    start(lab, fleet, "web", autostart=True)
    with handed_over_unheard(lab, "web") as (drain, qemu, destination):
        lab.command("strike", "kill", destination)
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
    runs = soon(lambda: hosts_running(fleet, "web"), 120)
    events = [(each["kind"], each["subject"]) for each in ask(lab, "events")]
    is_intact = "unknown" in sys.argv or boots(lab, "web") == 1
    return not (runs and is_intact), (
        f"the drain exited with {status}; its copies are {fleet.copies('web')}; "
        f"it is listed as {lab.vms().get('web')}; events: {events}"
    )


run(case)
