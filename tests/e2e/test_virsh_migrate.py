"""The known issues that `virsh migrate` has too, shown with no Gangway.

Each test asserts the fault. So one that fails means that libvirt has mended it, and Gangway must.
"""

import contextlib
import os
import shutil
import socket
import stat
import subprocess

import pytest
from domains import Fleet, disk, xml
from gangway_lab import linux
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from libvirt_relay import start_relay
from test_domain_memory import give_breakpoints
from virt import Copy, has_no_job

pytestmark = [needs_root, pytest.mark.long]
either_way = pytest.mark.parametrize("way", [[], ["--p2p"]], ids=["by virsh", "by libvirtd"])

SOURCE, DESTINATION = "r01-h01", "r02-h01"
PREPARE = 303  # libvirt's procedure
RUNNING = Copy("running", True, False)


@pytest.fixture
def hosts(lab):
    """Two hosts from which Gangway's daemons and its hook have gone before any domain is made."""
    fleet = Fleet(lab, hosts=(1, 1))
    lab.command("strike", "kill", "everything")
    for host in fleet.uris:
        (lab.layout.host(host).libvirt / "etc/hooks/qemu.d/gangway-move").unlink(missing_ok=True)
    stream_socket(fleet, SOURCE).symlink_to(stream_socket(fleet, DESTINATION))
    give_breakpoints(lab, "web")
    return fleet


def stream_socket(hosts, host):
    return hosts.lab.layout.host(host).libvirt_run / "stream"


def virsh(hosts, *arguments):
    """Starts the command at the source."""
    return subprocess.Popen(["virsh", "-c", hosts.uris[SOURCE], *arguments])


def migrate(hosts, way=()):
    options = "--live --persistent --undefinesource --unsafe --migrateuri unix:///run/stream"
    return virsh(hosts, "migrate", *options.split(), *way, "web", hosts.uris[DESTINATION])


def restart_libvirtd(hosts):
    hosts.lab.command("strike", "kill-libvirtd", SOURCE)
    hosts.lab.command("undo", "kill-libvirtd", SOURCE)
    hosts.wait_for_libvirtd(SOURCE)


@contextlib.contextmanager
def in_the_pause(hosts, way):
    """Yields the migration, held just before the guest's first instruction at the destination."""
    hosts.start(SOURCE, "web")
    breakpoints = Breakpoints(hosts.lab.layout)
    breakpoints.set("web", "committed", None)
    try:
        migration = migrate(hosts, way)
        assert wait_for(lambda: breakpoints.caught_on("web", "committed")) == DESTINATION
        yield migration
    finally:
        breakpoints.release("web", "committed", None)
    migration.wait(120)


@either_way
@pytest.mark.parametrize("command", ["suspend", "destroy"])
def test_a_command_in_the_pause_succeeds_and_the_guest_runs_on(hosts, way, command):
    with in_the_pause(hosts, way):
        assert virsh(hosts, command, "web").wait(120) == 0
    assert hosts.copy(DESTINATION, "web") == RUNNING


@either_way
def test_a_change_succeeds_on_the_spare_copy_after_libvirtd_restarts(hosts, way):
    with in_the_pause(hosts, way):
        restart_libvirtd(hosts)
    wait_for(lambda: hosts.copy(DESTINATION, "web") == RUNNING)
    assert virsh(hosts, "desc", "web", "--live", "changed").wait(120) == 0
    assert "changed" in hosts.domain(SOURCE, "web").XMLDesc()
    assert "changed" not in hosts.domain(DESTINATION, "web").XMLDesc()
    assert hosts.copy(DESTINATION, "web") == RUNNING


@either_way
@pytest.mark.parametrize("fault", ["libvirtd restarts", "the stream breaks"])
def test_a_migration_that_fails_undoes_a_suspend(hosts, way, fault):
    domain = hosts.start(SOURCE, "web")
    path = stream_socket(hosts, SOURCE)
    path.unlink()
    # Nobody reads the stream, which is larger than the socket. So QEMU stays in its first round.
    with socket.create_server(str(path), family=socket.AF_UNIX):
        migration = migrate(hosts, way)
        wait_for(lambda: domain.jobStats().get("memory_processed"))
        assert hosts.copy(SOURCE, "web") == RUNNING
        assert virsh(hosts, "suspend", "web").wait(120) == 0
        assert hosts.copy(SOURCE, "web").state == "paused"
        if fault == "libvirtd restarts":
            restart_libvirtd(hosts)
            wait_for(lambda: hosts.copy(SOURCE, "web") == RUNNING)
    assert migration.wait(120) != 0
    wait_for(lambda: has_no_job(hosts.domain(SOURCE, "web")))
    assert hosts.copy(SOURCE, "web") == RUNNING


@pytest.mark.slow
def test_an_edit_is_lost_while_a_definition_moves(lab, hosts):
    edited, statuses = lab.folder / "edited.xml", []
    before = hosts.connection(SOURCE).defineXML(xml("web")).XMLDesc()
    edited.write_text(before.replace("</name>", "</name><title>changed</title>"))

    def edit_first(procedure, message):
        if procedure == PREPARE:
            statuses.append(virsh(hosts, "define", edited).wait(120))
        return message

    relay = start_relay(lab, hosts, DESTINATION, edit_first)
    options = "--offline", "--persistent", "--undefinesource"
    assert virsh(hosts, "migrate", *options, "web", relay).wait(120) == 0
    assert statuses == [0] and list(hosts.copies("web")) == [DESTINATION]
    assert "changed" not in hosts.domain(DESTINATION, "web").XMLDesc()


@pytest.fixture
def lun(hosts):
    """A disk for which each host has its own node. As on a SAN, none sees another's locks."""
    file = hosts.lab.layout.guests / "lun"
    file.write_bytes(bytes(1 << 20))
    device = linux.tool("losetup", "--find", "--show", file).strip()
    for host in hosts.uris:
        node = hosts.lab.layout.host(host).libvirt / "lib/lun"
        os.mknod(node, stat.S_IFBLK | 0o600, os.stat(device).st_rdev)
    yield disk("/var/lib/lun").replace("'file'", "'block'").replace("file=", "dev=")
    linux.tool("losetup", "--detach", device)


def test_a_source_with_an_old_system_disk_autostarts_a_second_copy(lab, hosts, lun):
    domain = hosts.connection(SOURCE).defineXML(xml("web", devices=lun))
    domain.setAutostart(True)
    definitions, backup = lab.layout.host(SOURCE).libvirt / "etc/qemu", lab.folder / "backup"
    shutil.copytree(definitions, backup, symlinks=True)
    domain.create()
    assert migrate(hosts).wait(120) == 0
    assert hosts.copies("web") == {DESTINATION: RUNNING}

    hosts.cut_power(SOURCE, confirm=False)
    shutil.rmtree(definitions)
    shutil.copytree(backup, definitions, symlinks=True)
    lab.command("undo", "power-loss")
    hosts.wait_for_libvirtd(SOURCE)
    twice = {SOURCE: Copy("running", True, True), DESTINATION: RUNNING}
    wait_for(lambda: hosts.copies("web") == twice)
    assert hosts.log(SOURCE).count("ready, with") == 1  # its gangwayd has stayed down
