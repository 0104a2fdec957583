"""`uncordon r01 --return --deadline 20m` is slow to plan, and the administrator presses Ctrl-C. A new
`drain r01` then says "Safe to switch off". The abandoned request goes on afterwards: it lifts the new
drain's cordon, and moves the guests in. The plan is slow here since a libvirtd in r02 is stopped for
three seconds. Control: the new drain is given when that request has ended."""

# Slow: only a sleep puts Ctrl-C inside the plan; holds_test.cc has every order.

import os
import signal
import time

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within
from virt import libvirtd_of


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        fleet.must("drain", "r01", *PAUSE)
        libvirtd = libvirtd_of(fleet.lab, "r02-h01")
        os.kill(libvirtd, signal.SIGSTOP)
        try:
            client = fleet.spawn("uncordon", "r01", "--return", "--deadline", "20m", *PAUSE)
            time.sleep(3)  # nothing shows that a request is being planned
            assert client.poll() is None, client.said()
            client.send_signal(signal.SIGINT)
            print(f"The return ended with {client.wait(10)} on Ctrl-C, and said {client.said()!r}")
            if WITH_TRIGGER and fleet.run("drain", "r01", *PAUSE)[0] != 0:
                return False, "r01 is not called safe while that request is open"
        finally:
            os.kill(libvirtd, signal.SIGCONT)
        if not WITH_TRIGGER:
            within(15, lambda: fleet.active("r01"))
            wait_for(lambda: not fleet.ask("status")["open_drains"])
            assert fleet.run("drain", "r01", *PAUSE)[0] == 0

        has_come = within(25, lambda: fleet.active("r01") and not fleet.active("r02"))
        fleet.run("events", "--limit", "6")
        if not has_come and fleet.ask("rack", "list")[0]["cordoned"]:
            return False, "r01 stays cordoned and empty"
        return (
            True,
            f"after 'Safe to switch off', with no further command, libvirt has {fleet.copies('db')}",
        )


judge(case)
