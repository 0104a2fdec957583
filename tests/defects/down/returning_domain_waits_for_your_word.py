"""A domain returns to the host that first ran it. That host's daemon dies as it arrives, and then the host loses power.
It has not lost its disk, and must boot the domain when it is back. With `control` the domain arrives on a host that has never had it.
"""

# Open: the record does not say whether a destination has ever had the definition.
# Breaks: C4 H4

import sys

from common import ask
from domains import disk
from harness import wait_for
from small import A, A2, arriving_qemu, drain, held_at, image, run, soon, with_breakpoints
from test_restart_gate import note_on


def case(lab, fleet):
    with_breakpoints(lab, "db")
    first = A2 if "control" in sys.argv else A
    fleet.start(first, "db", devices=disk(image(lab.layout.guests / "volume")))
    fleet.wait_until_listed({"db": first})
    assert drain(lab, "r01")[0] == 0
    source = fleet.running()["db"]
    lab.gangway("uncordon", "r01")
    fleet.start(A2, "other")  # so that the first host is the emptier
    fleet.wait_until_listed({"db": source, "other": A2})
    with held_at(lab, "db", "committed") as arrive:
        assert drain(lab, source, "--to", "r01", "--detach")[0] == 0
        arrive()
        assert arriving_qemu(lab, "db", source)[1] == A
        lab.command("strike", "kill", A)
    wait_for(lambda: not next(h for h in ask(lab, "host", "list") if h["name"] == A)["live"])
    fleet.cut_power(A)
    wait_for(lambda: "without reporting" in note_on(lab, "db"))
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    runs = lambda: lab.vms()["db"]["state"] == "running"
    wait_for(lambda: runs() or "your word" in note_on(lab, "db"))
    return not soon(runs, 15), f"{lab.vms()['db']['state']}: {note_on(lab, 'db')}"


run(case, hosts=(2, 2))
