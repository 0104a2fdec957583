"""r01 was drained. The owner of `db` restarts it, with `virsh destroy` and `virsh start`, just as `uncordon r01 --return` begins.
`db` runs again long before the return ends, is not brought back, and the command exits with 0.
Its help says: "the exit status is 3 if a guest that runs could not be returned". Control: `db` is not restarted."""

from domain_site import slow_arrival
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((2, 2)) as fleet:
        fleet.populate(db="r01-h01", slow="r01-h02")
        fleet.must("drain", "r01", *PAUSE)
        db = fleet.domain(fleet.active()["db"], "db")
        if WITH_TRIGGER:
            db.destroy()
            wait_for(lambda: "db" not in fleet.running(), 15)
        with slow_arrival(fleet, "slow") as waits:
            client = fleet.spawn("uncordon", "r01", "--return", *PAUSE)
            wait_for(waits, 25)
            if WITH_TRIGGER:
                db.create()
                wait_for(lambda: "db" in fleet.running(), 15)
            assert client.poll() is None, client.said()
        status = client.wait(120)
        print(client.said())
        away = {name: host for name, host in fleet.active().items() if not host.startswith("r01")}
        return (
            status == 0 and bool(away),
            f"the return exited with {status}; running away from r01: {away or 'none'}",
        )


judge(case)
