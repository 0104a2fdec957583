"""The dry run passes `--max-pause 5ms`, although libvirt and QEMU need longer for any domain. The
drain then stops the domain in vain. Control: the limit is 1 ms."""

from fleet_lab import WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        limit = "5ms" if WITH_TRIGGER else "1ms"
        status, _ = fleet.run("drain", "r01", "--dry-run", "--max-pause", limit)
        assert status in (0, 3)
        return status == 0, f"the dry run at {limit} exited with {status}"


judge(case)
