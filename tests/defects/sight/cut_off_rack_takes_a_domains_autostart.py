"""`virsh migrate` brings a domain from a host that is cut off before it has listed that domain as gone.

A slow libvirtd there widens the moment. The domain's new host loses power in a drain. When all are back, the
domain must start there. In the control that libvirtd is not slow.
"""

# Slow: it waits for a libvirtd that hangs.


import threading
import time

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    THIRD,
    ask,
    attempt,
    boot,
    drain_held,
    is_live,
    run,
    virsh_migrate,
    watch,
    within,
)
from domains import Fleet
from harness import wait_for
from libvirt_relay import relay_calls
from virt import Copy, move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    (may_list := threading.Event()).set()
    relay_calls(lab, fleet, THIRD, lambda procedure, message: may_list.wait() and message)
    watch(lab, "web")
    first = fleet.start(THIRD, "web")
    fleet.wait_until_listed({"web": THIRD})
    if not CONTROL:
        may_list.clear()
    virsh_migrate(fleet, first, SOURCE).setAutostart(True)
    wait_for(lambda: any(vm["host"] == SOURCE for vm in ask(lab, "vm", "list")), 30)

    with drain_held(lab, "web", "paused", "--to", "r02"):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("drains", "cancel")
    wait_for(lambda: not is_live(lab, SOURCE))
    time.sleep(2)  # the coordinator looks for other holders once a second
    lab.command("strike", "partition", "r03")
    may_list.set()
    wait_for(lambda: not is_live(lab, THIRD))
    boot(fleet, SOURCE)
    within(20, lambda: SOURCE not in move_files(lab))
    lab.command("undo")
    if within(20, lambda: fleet.copies("web") == {SOURCE: Copy("running", True, True)}):
        return "web has started at its source, and has its autostart"
    attempt(lab, "events")
    raise Bug(f"all faults have ended, and the hosts have {fleet.copies('web')}")


run(case)
