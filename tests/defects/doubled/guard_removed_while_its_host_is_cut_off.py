"""There is no power probe. Gangway's hook and its notes are removed while a host is cut off and its
daemon is down, and the host then loses power. After a true `confirm-off`, its domain is started
elsewhere. When the host returns, libvirt must not autostart it. With `control`, the notes stay.
"""

# Breaks: A5 H4

import shutil
import subprocess
import sys

from common import attempt
from harness import wait_for
from small import A, run, soon
from test_domain_restarts import starts_on
from test_restart_gate import hosts_running, without_probe


def case(lab, fleet):
    without_probe(lab)
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    hook = lab.layout.host(A).libvirt / "etc/hooks/qemu.d/gangway"
    lab.command("strike", "partition", A)
    lab.command("strike", "kill", A)
    hook.unlink()
    if "control" not in sys.argv:
        shutil.rmtree(lab.layout.host(A).libvirt / "etc/gangway")
    subprocess.run(["sync", "--file-system", hook.parent], check=True)
    fleet.cut_power(A)
    wait_for(lambda: attempt(lab, "host", "confirm-off", A)[0] == 0)
    if not soon(lambda: fleet.running().get("web", A) != A, 30):
        return False, "the domain waits for its own host"
    lab.command("undo", "power-loss")
    both = soon(lambda: len(hosts := hosts_running(fleet, "web")) > 1 and hosts, 15)
    again = starts_on(lab, A, "web") > 1
    return again, f"{A} started it again: {again}; seen running at once on: {both}"


run(case)
