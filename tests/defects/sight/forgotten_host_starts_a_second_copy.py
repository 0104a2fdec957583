"""A lost host that was forgotten returns, and Gangway starts a domain there that runs elsewhere.

The source loses power as a move begins. It is confirmed off and forgotten. The coordinator's daemon
restarts, and the domain is started on another host as `vm list` advised. The control does not
forget the host.
"""


import time

from ownership_lab import Bug, CONTROL, SOURCE, attempt, last_error, run, say, within
from domains import Fleet
from harness import wait_for
from virt import move_files

OTHER = "r02-h01"


def case(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    reached = lab.folder / "reached"  # the hook only shows the moment at which the move begins
    fleet.configure([SOURCE], "hooks", before_move=["sh", "-c", f"touch {reached}; sleep 15"])
    uuid = fleet.start(SOURCE, "web", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    drain = lab.start_drain("r01")
    wait_for(reached.exists)
    fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    say("vm list:", wait_for(lambda: last_error(lab, uuid)))
    if not CONTROL:
        attempt(lab, "host", "forget", SOURCE)
    lab.command("strike", "kill", "coordinator")
    lab.command("undo", "kill")
    fleet.wait_until_live([OTHER])
    fleet.connection(OTHER).defineXML(lab.gangway("vm", "definition", "web").stdout).create()
    fleet.wait_until_listed({"web": OTHER})
    time.sleep(10)  # the coordinator notes such copies once a second

    lab.command("undo")
    fleet.wait_for_libvirtd(SOURCE)
    wait_for(lambda: not move_files(lab) or "does not start it" in (last_error(lab, uuid) or ""))
    is_doubled = within(
        10, lambda: [c.state for c in fleet.copies("web").values()] == ["running"] * 2
    )
    say(*(line for line in fleet.log(SOURCE).splitlines() if "starting it" in line))
    attempt(lab, "events")
    if is_doubled:
        raise Bug(f"web runs on both {' and '.join(fleet.copies('web'))}")
    lab.gangway("vm", "settle", "web", "--on", OTHER)
    wait_for(lambda: not move_files(lab) and list(fleet.copies("web")) == [OTHER])
    return f"web runs only on {OTHER}"


run(case)
