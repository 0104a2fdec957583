"""A long job of libvirt's holds up no other domain, and is not blamed on libvirtd."""

import json
from concurrent.futures import ThreadPoolExecutor

import libvirt
import pytest
from domains import Fleet, disk
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from last_rounds import SOURCE, Guest
from test_domain_arrivals import start
from virt import cluster, linux

pytestmark = [needs_root, pytest.mark.long]


def disk_of(lab, name):
    lab.layout.guests.mkdir(exist_ok=True)
    (lab.layout.guests / name).write_bytes(bytes(1 << 20))
    return disk(lab.layout.guests / name)


def test_a_backup_is_named_and_waited_for(lab):
    fleet = Fleet(lab)
    guest = Guest(fleet, "db")
    guest.domain.backupBegin(
        f"""<domainbackup mode='pull'>
        <server transport='unix' socket='{lab.layout.guests}/nbd'/></domainbackup>""",
        None,
    )
    drain = lab.start_drain("r01")
    assert 'a job of the kind "backup"' in wait_for(guest.aborts)
    guest.domain.abortJob()
    assert drain.wait(300) == 0
    assert guest.states() == {"r02": "running"}
    assert "libvirtd did not answer" not in fleet.log(SOURCE)


@pytest.mark.parametrize("mover", ["others", "gangway"])
def test_an_arriving_domain_holds_up_no_other_move(lab, mover):
    """libvirt 11 does not give the XML of that domain until it has arrived."""
    fleet, breakpoints = Fleet(lab, hosts=(2, 2)), Breakpoints(lab.layout)
    other_source, destination = "r01-h02", "r02-h01"
    fleet.configure(["r02-h02"], "guests", allow=[])  # so it takes neither
    slow = start(lab, fleet, "slow", devices=disk_of(lab, "slow"))
    fleet.start(other_source, "web", devices=disk_of(lab, "web"))
    fleet.wait_until_listed({"slow": SOURCE, "web": other_source})

    def move():
        if mover == "gangway":
            return fleet.drain(SOURCE, "--to", "r02")
        way = {libvirt.VIR_MIGRATE_PARAM_URI: f"unix://{lab.folder}/stream"}
        flags = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_UNSAFE
        return slow.migrate3(libvirt.open(fleet.uris[destination]), way, flags)

    breakpoints.set("slow", "paused", None)
    with ThreadPoolExecutor() as thread:
        try:
            migration = thread.submit(move)
            wait_for(lambda: breakpoints.caught_on("slow", "paused"))
            fleet.drain(other_source, "--to", "r02")
            assert not migration.done()
        finally:
            breakpoints.release("slow", "paused", None)
        migration.result()
    assert "aborted" not in fleet.log(other_source)
    assert "did not answer" not in fleet.log(destination)
    wait_for(lambda: fleet.running() == {"slow": destination, "web": destination})


@pytest.mark.slow
def test_moves_that_outlast_a_call_to_libvirtd_run_side_by_side(lab):
    """The cap makes them take longer than the 20 s for which a call waits."""
    family = linux("scripted", "web", uses="16MiB")
    document = cluster(family | {"count": 4, "dirty": "20kB/s"}, hosts=(2, 2), cap="8Mbps")
    report = lab.run(document)
    assert (report["moves"]["committed"], report["moves"]["aborted"]) == (4, 0)
    (file,) = lab.layout.drain_reports.glob("*.json")
    moves = json.loads(file.read_text())["moves"]
    assert max(move["decided_unix_ms"] - move["opened_unix_ms"] for move in moves) > 20_000
