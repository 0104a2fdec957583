"""A `vm settle` that is refused has overruled the move all the same, and the domain ends on no host.

The source loses power in the pause. The other end gets another domain of that name, as when the
service is set up anew. The advised `vm settle` is refused, so the administrator waits for the
source. The control leaves that refused command out.
"""


from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    drain_held,
    last_error,
    run,
    say,
    watch,
    within,
)
from domains import Fleet, xml
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "web")
    uuid = fleet.start(SOURCE, "web", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused") as (drain, end):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: not fleet.connection(end).listAllDomains() and move_files(lab) == {SOURCE})
    fleet.connection(end).defineXML(xml("web"))
    say("vm list:", wait_for(lambda: last_error(lab, uuid)))
    status = None if CONTROL else attempt(lab, "vm", "settle", "web", "--on", end)[0]
    say("vm list:", last_error(lab, uuid))

    lab.command("undo")
    fleet.wait_for_libvirtd(SOURCE)
    wait_for(lambda: not move_files(lab))
    has_it = lambda host: uuid in [d.UUIDString() for d in fleet.connection(host).listAllDomains()]
    hosts = within(15, lambda: list(filter(has_it, fleet.uris)))
    if not hosts:
        attempt(lab, "status")
        raise Bug(
            f"`vm settle` exited with {status}. All hosts are back and have settled, and web is "
            f"defined on none; `vm list` says {last_error(lab, uuid)!r}"
        )
    return f"web is defined on {hosts}"


run(case)
