"""Domains in huge pages. These tests enlarge the machine's pool while they run."""

import contextlib
import fcntl
import json
from pathlib import Path

import pytest
from domains import Fleet
from harness import needs_root, wait_for

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"
POOL = Path("/sys/kernel/mm/hugepages/hugepages-2048kB")
BACKINGS = {
    "private": "<hugepages/>",
    "shared": "<hugepages><page size='2' unit='M'/></hugepages><access mode='shared'/>",
    "memfd": "<hugepages/><source type='memfd'/>",
}


def enlarge_pool(pages):
    with open(POOL / "nr_hugepages", "r+") as count:
        fcntl.flock(count, fcntl.LOCK_EX)
        before = int(count.read())
        (POOL / "nr_hugepages").write_text(str(before + pages))
        return int((POOL / "nr_hugepages").read_text()) - before


@pytest.fixture
def pool():
    added = enlarge_pool(96) if POOL.exists() else 0
    try:
        yield added == 96 or pytest.skip("the kernel has no huge pages to give")
    finally:
        if added:
            enlarge_pool(-added)


def show_own_pools(lab, fleet, free):
    """The hosts share one kernel, so each is shown counters of its own."""
    for host, pages in free.items():
        counters = lab.folder / f"pool-{host}"
        (mount := counters / "mount").mkdir(parents=True)
        for name, value in {"nr": 96, "free": pages, "resv": 0}.items():
            (counters / f"{name}_hugepages").write_text(f"{value}\n")
        enter = lab.layout.host(host).enter
        mounts = f"mount -n --bind {counters} {POOL}\nmount -nt hugetlbfs huge {mount}\n"
        enter.write_text(enter.read_text().replace('exec "$@"', mounts + 'exec "$@"'))
        fleet.cut_power(host, confirm=False)
    lab.command("undo")
    for host in free:
        fleet.wait_for_libvirtd(host)
    fleet.wait_until_live()


def test_they_go_only_where_enough_are_free(pool, lab):
    fleet = Fleet(lab)
    show_own_pools(lab, fleet, {SOURCE: 0, "r02-h01": 15, "r02-h02": 47})
    for name, backing in BACKINGS.items():  # each takes 16 pages
        fleet.start(SOURCE, name, f"<memoryBacking>{backing}</memoryBacking>")
    # A host is live before its first list has come, and only that list has its pools.
    residents = {f"on-{host}": host for host in ("r02-h01", "r02-h02")}
    for name, host in residents.items():
        fleet.start(host, name)
    fleet.wait_until_listed(dict.fromkeys(BACKINGS, SOURCE) | residents)
    moves = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))["moves"]
    assert sorted(move["destination"] for move in moves) == ["", "r02-h02", "r02-h02"]
    assert "of huge pages left" in moves[-1]["refused"]

    (lab.folder / "pool-r02-h01/free_hugepages").write_text("16\n")

    def has_noticed():
        with contextlib.suppress(AssertionError):
            return fleet.drain("r01", "--dry-run")

    wait_for(has_noticed)
    fleet.drain("r01")
    homes = fleet.running()
    assert sorted(homes[name] for name in BACKINGS) == ["r02-h01", "r02-h02", "r02-h02"]
    assert " aborted: " not in fleet.log(SOURCE)
