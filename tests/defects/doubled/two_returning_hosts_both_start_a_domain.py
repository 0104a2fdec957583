"""The source of `db` loses power in a move, and is confirmed off. `db` is defined by hand on another host,
and started. That host is lost in a later move, and confirmed off too. Both return. Each may start `db` only
"once every other host says that it has no such domain". But `holders_of()` leaves out a host that has a
move file, and `recover_lost_domains()` clears both waits on one survey. So Gangway starts both copies.
A third host's daemon is down until both wait. Control: `db` is settled once it has been started by hand."""

# Slow: it takes about 45 s.

from ownership_lab import Bug, CONTROL, SOURCE, attempt, last_error, run, watch, within
from domains import Fleet
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from virt import move_files

SECOND, THIRD = "r02-h01", "r03-h01"


def lose_in_the_pause(lab, fleet, host, to):
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("db", "paused", None)
    drain = lab.start_drain(host, "--to", to)
    wait_for(lambda: breakpoints.caught_on("db", "paused"))
    fleet.cut_power(host, confirm=False)
    breakpoints.release("db", "paused", None)
    lab.gangway("host", "confirm-off", host)
    drain.wait(120)


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    watch(lab, "db")
    uuid = fleet.start(SOURCE, "db", autostart=True).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    lose_in_the_pause(lab, fleet, SOURCE, "r02")
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))
    domain = fleet.connection(SECOND).defineXML(lab.gangway("vm", "definition", "db").stdout)
    domain.setAutostart(True)
    domain.create()
    if CONTROL:
        lab.gangway("vm", "settle", "db", "--on", SECOND)
    lose_in_the_pause(lab, fleet, SECOND, "r03")
    wait_for(lambda: move_files(lab) == {SOURCE, SECOND})

    lab.command("strike", "kill", THIRD)
    lab.command("undo", "power-loss")
    for host in SOURCE, SECOND:
        wait_for(lambda: fleet.log(host).count("ready, with") == 2)
    wait_for(lambda: "has rebooted" in (last_error(lab, uuid) or ""))
    lab.command("undo", "kill")
    running = lambda: [host for host, copy in fleet.copies("db").items() if copy.state == "running"]
    within(15, lambda: len(running()) == 2)
    attempt(lab, "vm", "list")
    if len(running()) == 2:
        assert all("starting it, as libvirt would" in fleet.log(host) for host in running())
        raise Bug(f"Gangway has started db on both {' and '.join(running())}")
    lab.gangway("vm", "settle", "db", "--on", SECOND)
    wait_for(lambda: not move_files(lab) and list(fleet.copies("db")) == [SECOND])
    fleet.domain(SECOND, "db").create()
    return f"db runs on {running()}"


run(case)
