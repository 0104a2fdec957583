"""A domain's new QEMU dies just as it resumes, before the move is committed. docs/recovery.md says
that it is rebooted.
"""

# Open: expected to fail until this defect is fixed.

from common import ask, lab_up
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from handover_lab import libvirt_hosts, run, start_drain, states, within
from harness import wait_for
from virt import Hosts, linux, qemu_processes

GUEST, SOURCE = "linux-0001", "r01-h01"


def main():
    with lab_up(libvirt_hosts(linux("memory", autostart=True))) as lab:
        hosts, breakpoints = Hosts(lab), Breakpoints(lab.layout)
        breakpoints.set(GUEST, "resumed", None)
        drain = start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
        processes.kill([pid for pid, host in qemu_processes(lab, GUEST).items() if host != SOURCE])
        breakpoints.release(GUEST, "resumed", None)
        status = drain.wait(200)
        running = within(30, lambda: "running" in states(hosts, GUEST).values(), 0.5)
        said = (lab.folder / "drain.out").read_text()
        events = [each["text"] for each in ask(lab, "events") if each["subject"] == GUEST]
        print(
            "the drain exited with", status, "and ended with:", *said.splitlines()[-3:], sep="\n  "
        )
        print(
            "libvirt has:",
            states(hosts, GUEST),
            "; vm list has:",
            list(lab.vms()),
            "; events about it:",
            events,
        )
        if not running and status == 0 and not events:
            return (
                True,
                "the move left the domain shut off; it is not rebooted, no event says so, and the drain exits with 0",
            )
        return False, "the domain was started again, or the loss was reported"


run(main)
