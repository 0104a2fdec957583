"""r01 is drained into r02, r02 is drained too, and r01's guest returns home. r02's drain is kept for as
long as its cordon, but the return that has undone its move is dropped after 20 other moves.
`uncordon r02 --return` then takes the guest from its home to r02, where it was only parked.
Control: there is only one other move."""

# Slow: it waits for a record to be dropped.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, within


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(db="r01-h01", web="r03-h01")
        fleet.must("drain", "r01", "--to", "r02", *PAUSE)
        fleet.must("drain", "r02", *PAUSE)
        kept = lambda: {drain["id"] for drain in fleet.ask("drains", "list")}
        drains = kept()
        fleet.must("uncordon", "r01", "--return", *PAUSE)
        (back,) = kept() - drains
        assert fleet.active()["db"] == "r01-h01"
        for _ in range(20 if WITH_TRIGGER else 1):
            fleet.must("vm", "move", "web", "--to", "r03", *PAUSE)
        within(12, lambda: back not in kept())
        status, _ = fleet.run("uncordon", "r02", "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r01-h01", f"db, of r01-h01, is on {host}; the return exited with {status}"


judge(case)
