"""Instances with local root, ephemeral and swap disks and a config drive, on a real cloud.

`make campaigns ONLY=nova-disks` runs it, and then faults.py with such instances.
"""

import subprocess

import pytest
from gangway_lab import libvirt_host, linux
from moves import Drain, held, never_twice, strike
from nova_lab import cloud, instances, servers
from nova_lab.api import NOVA, Api

DISKS = ["disk", "disk.eph0", "disk.swap"]
ONE = {"vm-1": "r01-h01"}
OTHER = {"r01": "r02", "r02": "r01"}
MORE_THAN_A_DRAINS_PATIENCE = 140  # seconds


def test_raw_disks_move():
    with cloud.temporary(ONE, local_disks=True, libvirt={"images_type": "flat"}) as site:
        (server,) = servers.watch_all(site)
        move(site, server)


@pytest.fixture(scope="module")
def site():
    with cloud.temporary(ONE, local_disks=True) as made:
        yield made


@pytest.fixture
def server(site):
    (only,) = servers.watch_all(site)
    with never_twice(only):
        yield only


def folder(site, server, host):
    return site.instances_of(host) / server.id


def copies(site, host, ending):
    return set(site.instances_of(host).glob(f".gangway-*{ending}"))


def move(site, server):
    rack = server.rack()
    drain = Drain(site, rack)
    assert drain.status() == 0
    server.check(OTHER[rack])
    drain.uncordon()


def test_it_moves_there_and_back_and_its_old_disks_are_kept(site, server):
    drive = (folder(site, server, server.host()) / "disk.config").read_bytes()
    # r02 gets bases of its own for ephemeral and swap disks, with other bytes.
    for host in ("r02-h01", "r02-h02"):
        (site.instances_of(host) / "_base").mkdir()
        for base in site.instances_of("r01-h01").glob("_base/*_*"):
            linux.tool("truncate", "-r", base, site.instances_of(host) / "_base" / base.name)
    for _ in range(2):
        source = server.host()
        move(site, server)
        assert len(copies(site, source, ".old")) == len(DISKS)
        assert (folder(site, server, server.host()) / "disk.config").read_bytes() == drive
    assert [each["status"] for each in server.migrations()] == ["completed"] * 2


def test_a_staged_instance_moves(site, server):
    rack = server.rack()
    subprocess.run(site.gangway("stage", rack), check=True)
    assert any(copies(site, host.name, ".hint") for host in site.computes())
    move(site, server)
    site.wait_for(
        "the hints to go", lambda: not any(copies(site, h.name, ".hint") for h in site.computes())
    )


def test_the_source_has_its_disks_until_the_move_is_settled(site, server):
    rack, source = server.rack(), server.host()
    with held(site, server, "decided") as is_caught:
        drain = Drain(site, rack)
        drain.wait_for("the move", is_caught)
        assert len(list(folder(site, server, source).glob(".gangway-*.moving"))) == len(DISKS)
    assert drain.status() == 0
    server.check(OTHER[rack])
    drain.uncordon()


def test_an_abort_leaves_no_folder_at_the_destination(site, server):
    rack = server.rack()
    with held(site, server, "copying") as is_caught:
        drain = Drain(site, rack)
        drain.wait_for("the move", is_caught)
        migration = server.migrations()[-1]
        assert folder(site, server, migration["dest_compute"]).exists()
        restart = strike(site, "nova-compute", migration["dest_compute"])
        Api(site).delete(NOVA, f"/servers/{server.id}/migrations/{migration['id']}")
    restart()
    assert drain.status() in (0, 3)  # the abort may come too late
    server.check(server.rack())
    drain.uncordon()


def test_a_folder_that_is_there_already_is_not_deleted(site, server):
    rack = server.rack()
    hosts = [host.name for host in site.computes() if host.rack != rack]
    strange = [folder(site, server, host) / "notes" for host in hosts]
    for file in strange:
        file.parent.mkdir()
        file.write_text("mine")
    drain = Drain(site, rack)
    assert drain.status() == 3
    for file in strange:
        assert file.read_text() == "mine"
        file.unlink()
        file.parent.rmdir()
    server.check(rack)
    drain.uncordon()


def test_nova_can_still_use_the_disks(site):
    (server,) = servers.watch_all(site)
    move(site, server)
    is_idle = lambda: not server.details()["OS-EXT-STS:task_state"]
    for action, arguments in (("createImage", {"name": "copy"}), ("reboot", {"type": "HARD"})):
        server.act(action, arguments)
        site.wait_for(action, is_idle)
    actions = Api(site).get(NOVA, f"/servers/{server.id}/os-instance-actions")["instanceActions"]
    assert [each["message"] for each in actions[:2]] == [None, None]
    server.connect()
    server.check(server.rack())
    move(site, server)
    Api(site).delete(NOVA, f"/servers/{server.id}")
    server.wait_for_agreement()


def new_server(site, name, host):
    server = servers.Server(site, Api(site), instances.launch(site, name, host))
    servers.wait_until_movable(site, [server])
    return server


def test_disks_that_an_administrator_has_decided_against_are_kept(site):
    server = new_server(site, "vm-2", "r01-h01")
    with held(site, server, "decided") as is_caught:
        drain = Drain(site, "r01")
        drain.wait_for("the move", is_caught)
        lost = server.migrations()[-1]["dest_compute"]
        mend = strike(site, "power", lost)
    settle = "vm", "settle", server.domain, "--on", "r01-h01", "--accept-old-disks"
    site.wait_for("its award", lambda: subprocess.run(site.gangway(*settle)).returncode == 0)
    site.wait_for("the rollback", lambda: not server.details()["OS-EXT-STS:task_state"])
    mend()
    server.act("reboot", {"type": "HARD"})
    server.wait_for_agreement()
    assert len(copies(site, lost, ".kept")) == len(DISKS)
    assert all((folder(site, server, "r01-h01") / disk).exists() for disk in DISKS)
    drain.status()
    drain.uncordon()
    Api(site).delete(NOVA, f"/servers/{server.id}")
    server.wait_for_agreement()


def test_a_drain_waits_while_a_large_ephemeral_disk_is_merged(site):
    Api(site).delete(NOVA, f"/flavors/{instances._FLAVOR}")
    sizes = {"vcpus": 1, "ram": 192, "disk": 1, "OS-FLV-EXT-DATA:ephemeral": 10, "swap": 256}
    Api(site).create(NOVA, "/flavors", id=instances._FLAVOR, name="large", **sizes)
    server = new_server(site, "vm-3", "r01-h01")
    virsh = lambda *words: libvirt_host.virsh(site.lab.host("r01-h01"), *words)
    drain = Drain(site, "r01")
    drain.wait_for("the merge", lambda: "cur=" in virsh("blockjob", server.domain, "vdb", "--raw"))
    virsh("blockjob", server.domain, "vdb", "--bandwidth", "20")
    with pytest.raises(subprocess.TimeoutExpired):
        drain._process.wait(MORE_THAN_A_DRAINS_PATIENCE)
    virsh("blockjob", server.domain, "vdb", "--bandwidth", "0")
    assert drain.status() == 0
    server.check("r02")
    drain.uncordon()
