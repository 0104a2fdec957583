"""Nova's own migration fails while its destination's gangwayd is down, and leaves its disks there.

The instance is then cold-migrated to that host, and shelved and unshelved to it.
Control: gangwayd is back before that.
"""

# Slow: it starts a cloud of its own.


from nova_case import launch, main, need, say, within
from nova_records import lasting_differences
from moves import held, strike

AWAY = "r02-h01"


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    disk = site.instances_of(AWAY) / server.id / "disk"
    log = site.logs / f"nova-compute.{AWAY}.log"
    restart = strike(site, "gangwayd", AWAY)
    with held(site, server, "preparing") as is_caught:
        server.act("os-migrateLive", {"host": AWAY, "block_migration": "auto"})
        need("the preparation", is_caught)
        server.abort_migration()
    need("the rollback", lambda: "alone: gangwayd does not answer" in log.read_text())
    need("its end", lambda: not server.task() and disk.exists())

    def order(action, arguments=None):
        server.act(action, arguments)
        need(f"the end of {action}", lambda: not server.task(), rest=2)
        say(server.state())
        return server.state()[0]

    with disk.open("rb") as left:  # so that no other file gets its number
        if has_trigger and order("migrate", {"host": AWAY}) != "ACTIVE":
            return f"a cold migration onto those disks has made it {server.state()}"
        server.act("shelve")
        need("the shelving", lambda: server.state()[:2] == ("SHELVED_OFFLOADED", None), rest=2)
        if has_trigger and order("unshelve", {"host": AWAY}) != "SHELVED_OFFLOADED":
            is_same = disk.samefile(f"/proc/self/fd/{left.fileno()}")
            return f"it is {server.state()}, and has the half-copied disk: {is_same}"
        restart()
        need("the removal of those disks", lambda: not disk.exists())
        if order("unshelve", {"host": AWAY}) != "ACTIVE" or not within(150, server.answers):
            return f"it is {server.state()}, although gangwayd is back"
    return lasting_differences(server)


main(case, local_disks=True)
