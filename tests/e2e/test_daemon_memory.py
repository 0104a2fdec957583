"""Daemons with the least `daemon_memory` that they accept go slower, and cut nobody off."""

import contextlib
import subprocess

import pytest
from domains import Fleet
from gangway_lab import arrivals
from harness import needs_root, vms
from virt import linux

pytestmark = [pytest.mark.long, pytest.mark.slow, needs_root]

SOURCES, DESTINATIONS = ["r01-h01", "r01-h02"], ["r02-h01", "r02-h02"]
CONTENT = {"count": 4, "compress": 1.2, "dirty": "3MB/s"}
GUESTS = {
    "domains": linux("scripted", "web", "224MiB", uses="96MiB") | CONTENT,
    "emulated": vms(memory="56MiB") | CONTENT | {"count": 16},
}


@pytest.mark.parametrize("small", [DESTINATIONS, [*SOURCES, "r02-h01"]], ids=["both", "mixed"])
@pytest.mark.parametrize("kind", GUESTS)
def test_full_hosts_with_slow_disks(lab, kind, small):
    fleet = Fleet(lab, hosts=(2, 2), guests=[GUESTS[kind]])
    for host in SOURCES + DESTINATIONS:
        config = lab.layout.host(host).config
        rest = [line for line in config.read_text().split("\n") if not line.startswith("memory")]
        limit = ['daemon_memory = "96MiB"'] if host in small else []
        config.write_text("\n".join(['memory = "456MiB"', *limit, *rest]))
    fleet.restart(SOURCES + DESTINATIONS)
    for host in DESTINATIONS:
        lab.command("strike", "slow-disk", host, "--rate", "3MB/s")
    drain = lab.start_drain("r01", "--cap", "8Gbps")
    with contextlib.suppress(subprocess.TimeoutExpired):
        drain.wait(40)
    lab.command("undo")
    status = drain.wait(200)

    for host in small:
        assert "daemon_memory" not in fleet.log(host)
    logs = (arrivals.read(lab.layout.host(host).arrivals, host) for host in DESTINATIONS)
    pages = memoryview(b"".join(batch.names for log in logs for batch in log)).cast("Q")
    assert len(pages) == len(set(pages)) > 0
    assert status == 0
