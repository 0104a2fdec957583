"""Tries to make Nova delete, or pass over, the only good copy of an instance's local disks.

`make campaigns ONLY=nova-disks` runs it. journal/check-of-novas-disks.md says what each case found.
"""

import contextlib
import os
import signal
import subprocess
import time
import tomllib

import pytest
from gangway_lab import libvirt_host, linux, processes, tables
from gangway_lab.errors import LabError
from moves import Drain, held, is_same_file, never_twice, program_of, service_of, strike
from nova_lab import cloud, instances, servers, settings
from nova_lab.api import CINDER, GLANCE, NEUTRON, NOVA, Api
from nova_lab.site import PATIENCE

pytestmark = pytest.mark.slow

SOURCE = "r01-h01"
DISKS = ["disk", "disk.eph0", "disk.swap"]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    scenario = tomllib.loads(cloud.HOSTS.read_text())
    scenario["libvirt"]["system_disk"] = True
    hosts = tmp_path_factory.mktemp("nova") / "hosts.toml"
    hosts.write_text(tables.dumps(scenario))
    timers = {"rpc_response_timeout": 40}
    # Each pass deletes the bases that it takes for unused, and touches the others.
    cache = {"manager_interval": 5, "remove_unused_original_minimum_age_seconds": 3}
    with cloud.temporary({}, hosts, True, DEFAULT=timers, image_cache=cache) as made:
        yield made


@contextlib.contextmanager
def launched(site):
    number = len(Api(site).get(CINDER, "/volumes")["volumes"]) + 1
    server = servers.Server(site, Api(site), instances.launch(site, f"vm-{number}", SOURCE))
    servers.wait_until_movable(site, [server])
    for host in site.computes():  # libvirt does not sync the folder of what Nova has just defined
        linux.tool("sync", "--file-system", site.lab.system_disk(host.name).data_dir)
    yield server
    linux.tool(*site.gangway("uncordon", "r01"))
    servers.wait_until_enabled(site)
    Api(site).delete(NOVA, f"/servers/{server.id}")
    server.wait_for_agreement()


@pytest.fixture
def server(site):
    with launched(site) as made:
        yield made


def folder(site, server, host):
    return site.instances_of(host) / server.id


def base_of(site, server):
    header = linux.tool("qemu-img", "info", "-U", folder(site, server, server.host()) / "disk")
    return site.instances_of(server.host()) / "_base" / header.split("/_base/")[1].split()[0]


def destination_of(server):
    return server.migrations()[-1]["dest_compute"]


def act(site, server, action, arguments=None, until="ACTIVE"):
    server.act(action, arguments)
    site.wait_for(action, lambda: not server.details()["OS-EXT-STS:task_state"])
    assert server.details()["status"] == until


def wait_for_a_pass_of_the_image_cache(site, host):
    """Nova writes this file as it begins one."""
    written = lambda: (site.instances_of(host) / "compute_nodes").stat().st_mtime_ns
    site.wait_for("a first pass", (site.instances_of(host) / "compute_nodes").exists)
    for _ in range(2):
        before = written()
        site.wait_for("another pass", lambda: written() != before)


def lose_source_before_handover(site, server):
    """Returns the destination, which has whole copies, and the function that mends the source."""
    with held(site, server, "paused") as is_caught:
        drain = Drain(site, "r01")
        drain.wait_for("the move", is_caught)
        there = destination_of(server)
        run = site.lab.host(there).libvirt_run
        (daemon,) = (
            pid
            for pid in processes.descendants(1)
            if libvirt_host.host_of(pid) == there and program_of(pid) == "gangwayd"
            if is_same_file(run, f"/proc/{pid}/root/run")
        )
    # No breakpoint lies between the last round and the handover, so this looks without a pause.
    copies, deadline = folder(site, server, there), time.monotonic() + PATIENCE
    while sum(name.endswith(".whole") for name in os.listdir(copies)) < len(DISKS):
        assert time.monotonic() < deadline
    os.kill(daemon, signal.SIGSTOP)
    try:
        mend = strike(site, "power", SOURCE)
        site.wait_for("the abort", lambda: "1 abort" in drain.output.read_text())
    finally:
        os.kill(daemon, signal.SIGCONT)
    site.wait_for("Nova to know", lambda: server.migrations()[-1]["status"] == "error")
    subprocess.run(site.gangway("drains", "cancel"))
    drain.status()
    return there, mend


def test_nova_uses_the_disks_that_an_administrator_has_accepted(site, server):
    with never_twice(server):
        there, mend = lose_source_before_handover(site, server)
    linux.tool(*site.gangway("vm", "settle", server.domain, "--on", there, "--accept-old-disks"))
    inodes = lambda: [(folder(site, server, there) / disk).stat().st_ino for disk in DISKS]
    site.wait_for("the disks' names", lambda: not list(folder(site, server, there).glob(".gang*")))
    accepted = inodes()
    service = f"/os-services/{service_of(site, SOURCE)['id']}"
    Api(site).put(NOVA, service, {"forced_down": True})
    last = lambda: server.migrations()[-1]["status"]
    (third,) = {"r02-h01", "r02-h02"} - {there}
    for host, status in ((third, "failed"), (there, "done")):  # the third has only blank disks
        server.act("evacuate", {"host": host})
        site.wait_for("the evacuation", lambda: last() not in ("accepted", "pre-migrating"))
        assert last() == status
        site.wait_for("its task to end", lambda: not server.details()["OS-EXT-STS:task_state"])
    assert server.host() == there
    mend()
    site.wait_for("the source to start", lambda: last() == "completed")
    Api(site).put(NOVA, service, {"forced_down": False})
    server.connect()
    server.check("r02")
    assert inodes() == accepted
    assert base_of(site, server).exists()


@pytest.mark.parametrize("phase", ["copying", "decided"])
def test_the_image_cache_neither_deletes_a_base_nor_aborts_a_move(site, server, phase):
    with held(site, server, phase) as is_caught:
        drain = Drain(site, "r01")
        drain.wait_for("the move", is_caught)
        wait_for_a_pass_of_the_image_cache(site, destination_of(server))
    assert drain.status() == 0
    wait_for_a_pass_of_the_image_cache(site, server.host())
    assert base_of(site, server).exists()
    assert [each["status"] for each in server.migrations()] == ["completed"]
    server.check("r02")


def test_novas_own_rollback_deletes_no_kept_disk(site, server):
    kept = folder(site, server, "r02-h01") / ".gangway-00000000000000aa-0-disk.kept"
    kept.parent.mkdir()
    kept.write_text("newer")
    log = site.logs / "nova-compute.r02-h01.log"
    with pytest.raises(LabError):
        server.migrate("r02-h01")
    # The rollback is only cast to that host.
    wait_for_a_pass_of_the_image_cache(site, "r02-h01")
    assert "DestinationDiskExists" in log.read_text()
    assert kept.read_text() == "newer"
    kept.unlink()
    kept.parent.rmdir()


def test_a_failed_last_check_keeps_the_sources_disks(site, server):
    kept = lambda: set(site.instances_of(SOURCE).glob(".gangway-*.kept"))
    before = kept()
    with held(site, server, "decided") as is_caught:
        drain = Drain(site, "r01")
        drain.wait_for("the move", is_caught)
        (hidden,) = folder(site, server, SOURCE).glob("*disk.eph0.moving")
        with hidden.open("r+b") as file:
            file.seek(-4096, os.SEEK_END)
            file.write(b"unseen")
    drain.status()
    assert "BROKEN PROMISE" in drain.output.read_text()
    server.check("r02")
    assert len(kept() - before) == len(DISKS)


def test_an_instance_with_uefi_moves(site):
    with pytest.MonkeyPatch.context() as patch:
        api = Api(site)
        image = api.get(GLANCE, f"/v2/images/{instances._IMAGE}")
        keys = "disk_format", "container_format", "kernel_id", "ramdisk_id", "os_command_line"
        fields = {key: image[key] for key in keys} | {"hw_firmware_type": "uefi"}
        made = api.post(GLANCE, "/v2/images", fields | {"hw_machine_type": "q35"})
        api.upload(GLANCE, made["file"], b"root" + os.urandom(2**23 - 4))
        patch.setattr(instances, "_IMAGE", made["id"])
        with launched(site) as server:
            assert Drain(site, "r01").status() == 0
            server.check("r02")
            act(site, server, "reboot", {"type": "HARD"})
            server.connect()
            server.check("r02")


def test_a_source_that_cannot_complete_leaves_no_folder(site, server):
    log = site.logs / f"nova-compute.{SOURCE}.log"
    failures = lambda: log.read_text().count("in Nova's own way")
    before = failures()
    with held(site, server, "completing") as is_caught:
        drain = Drain(site, "r01")
        drain.wait_for("the move", is_caught)
        site.kill(None, "neutron-server")
    site.wait_for("the completion to fail", lambda: failures() > before)
    site.start("neutron-server", "neutron-server", settings.option(site, "neutron"))

    def has_networks():  # until it has been asked that, a new Neutron may fail to list ports
        with contextlib.suppress(LabError, OSError):
            return Api(site).get(NEUTRON, "/v2.0/networks")

    site.wait_for("Neutron", has_networks)
    assert drain.status() == 0
    server.check("r02")
