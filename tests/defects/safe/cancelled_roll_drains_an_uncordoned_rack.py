"""A repeated `roll --until` plans before it drains again. The administrator presses Ctrl-C meanwhile,
cancels the roll, and uncordons the rack. The abandoned request then cordons and empties it.
Control: the roll is not repeated."""

# Slow: only a sleep puts Ctrl-C inside the plan.

import os
import signal
import time

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within
from virt import libvirtd_of


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        roll = ["roll", "r01", "--reboots=false", "--run", "true", "--until", "1h", *PAUSE]
        fleet.must("cordon", "r02")
        assert fleet.run(*roll)[0] == 3  # db has nowhere to go
        fleet.must("uncordon", "r02")
        libvirtd = libvirtd_of(fleet.lab, "r01-h01")
        os.kill(libvirtd, signal.SIGSTOP)  # so that the plan takes some seconds
        try:
            if WITH_TRIGGER:
                client = fleet.spawn(*roll)
                wait_for(lambda: "Roll r-" in client.said())
                time.sleep(1)  # nothing shows that a request is being planned
                client.send_signal(signal.SIGINT)
                client.wait(10)
                print(client.said())
            assert fleet.run("rolls", "cancel")[0] == 0
            if fleet.run("uncordon", "r01")[0] != 0:
                return False, "the uncordon is refused"
        finally:
            os.kill(libvirtd, signal.SIGCONT)
        has_left = within(20, lambda: not fleet.active("r01"))
        fleet.run("events", "--limit", "6")
        cordoned = fleet.ask("rack", "list")[0]["cordoned"]
        return (
            bool(has_left or cordoned),
            f"after the uncordon, r01's cordon is {cordoned}; {fleet.active()}",
        )


judge(case)
