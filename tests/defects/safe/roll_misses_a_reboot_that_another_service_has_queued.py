"""A roll's command hands r01's reboot to a job queue, and ends. Without --reboots neither the client nor
a host shows a sign of that. The guest returns, and the queue's reboot kills it.
Control: the roll has --reboots."""

# Slow: it watches a held rack for 20 s.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        job = fleet.lab.folder / "job"
        words = ["roll", "r01", "--return", "--run", f"touch {job}", *PAUSE]
        client = fleet.spawn(*words, *([] if WITH_TRIGGER else ["--reboots"]))
        wait_for(job.exists)
        within(20, lambda: client.poll() is not None)
        there = fleet.active("r01")
        fleet.lab.command("strike", "power-loss", "r01", "--no-confirm")
        return bool(there), f"at its reboot r01 had {there}"


judge(case)
