"""gangwayd dies in a move's pause, and libvirt lets the domain run on. While the daemon is down,
an administrator suspends the domain. The next daemon resumes it.
"""

from common import ask
from harness import wait_for
from small import A, A2, kill_source_in_the_pause, run, soon, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    domain, control = fleet.start(A, "web"), fleet.start(A2, "control")
    fleet.wait_until_listed({"web": A, "control": A2})
    kill_source_in_the_pause(lab, fleet, "web", A, "--to", "r02", target="r01")
    domain.suspend(), control.suspend()
    print("after virsh suspend:", fleet.copies("web"), fleet.copies("control"))
    lab.command("undo", "kill")
    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
    runs = lambda: any(copy.state == "running" for copy in fleet.copies("web").values())
    soon(runs, 10)
    print("after the daemons' restart:", fleet.copies("web"), fleet.copies("control"))
    return runs(), "the suspended domain " + ("was resumed" if runs() else "is still suspended")


run(case, hosts=(2, 2))
