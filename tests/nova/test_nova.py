"""Gangway drains a real OpenStack. faults.py has the longer campaign."""

import time

import pytest
from gangway_lab import libvirt_host, linux, processes
from harness import needs_root
from moves import Drain, held, never_twice, service_of, strike
from nova_lab import cloud, servers
from nova_lab.api import NOVA, Api

SOURCE = "r01-h01"
NEARLY_A_DRAINS_PATIENCE = 100  # seconds. It gives up after 120, and may hear of Nova's end late.


@pytest.mark.long
@needs_root
def test_a_drain_outlasts_nova_compute_and_an_evacuation():
    with cloud.temporary({"vm-1": SOURCE}) as site:
        api, (server,) = Api(site), servers.watch_all(site)
        with never_twice(server):
            with held(site, server, "decided") as is_caught:
                drain = Drain(site, "r01")
                drain.wait_for("the move", is_caught)
                restart = strike(site, "nova-compute", SOURCE)
                struck = time.monotonic()
            site.wait_for("the arrival", lambda: server.events()[-1]["host"] != SOURCE)
            server.echo()

            # Nova still has it on a host that it takes for dead.
            assert server.host() == SOURCE
            site.wait_for("the cordon", lambda: service_of(site, SOURCE)["status"] == "disabled")
            service = service_of(site, SOURCE)
            api.put(NOVA, f"/os-services/{service['id']}", {"forced_down": True})
            server.act("evacuate", {})
            status = lambda: server.migrations()[-1]["status"]
            site.wait_for("the evacuation", lambda: status() not in ("accepted", "pre-migrating"))
            assert status() in ("failed", "error")
            site.wait_for("its rollback", lambda: not server.details()["OS-EXT-STS:task_state"])
            assert not drain.has_said_safe()

            api.put(NOVA, f"/os-services/{service['id']}", {"forced_down": False})
            restart()
            server.wait_for_agreement()
            outage = time.monotonic() - struck
            if drain.status() != 0:
                assert outage > NEARLY_A_DRAINS_PATIENCE  # as on a busy machine
                stall = f"gave up waiting for {server.domain}: nova-compute on {SOURCE} to end"
                assert drain.status() == 3 and stall in drain.output.read_text()
                assert Drain(site, "r01").status() == 0
            assert server.rack() == "r02"
            server.check("r02")

            drain.uncordon()
            # Under software emulation, QEMU 7.2's own migration can miss a running guest's writes.
            versions = libvirt_host.virsh(site.lab.host(SOURCE), "version")
            if must_pause := "QEMU 7.2." in versions:
                server.act("pause")
                site.wait_for("the pause", lambda: server.details()["status"] == "PAUSED")
            servers.wait_until_enabled(site)  # a periodic task may have put back an old trait
            server.migrate(SOURCE)
            if must_pause:
                server.act("unpause")
            server.check("r01")

        named = [
            p for p in processes.descendants(1) if str(site.root) in str(processes.paths_of(p))
        ]
        has_a_device = lambda: server.volume in linux.tool("losetup", "-l")
        assert named and has_a_device()
    assert not any(map(processes.is_alive, named))
    assert not site.root.exists() and not site.core.exists()
    site.wait_for("the kernel to free the volume", lambda: not has_a_device())
