"""What a host that is lost, or a copy that has ended, leaves behind, and what a restart makes of it."""

import shutil
import subprocess
from pathlib import Path

import libvirt
import pytest
from domains import Fleet, xml
from harness import needs_root, wait_for
from test_domain_definitions import INACTIVE, qcow2, unobserved_until_power_loss
from test_domain_restarts import starts_on
from test_restart_evidence import confirm_off
from test_restart_gate import B2, MIGRATE, A, B, hosts_running, note_on, without_probe
from virt import Copy, has_no_job, incoming_qemus_held

pytestmark = [needs_root, pytest.mark.long]


def test_a_change_on_a_host_that_is_cut_off_is_marked_beside_the_disks(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    without_probe(lab)
    names = ["waits", "is-given-up", "is-unchanged"]
    domains = {name: fleet.start(A, name, devices=qcow2(lab, name)) for name in names}
    fleet.wait_until_listed(dict.fromkeys(names, A))
    marks = lambda name: list(lab.layout.guests.glob(f".*{domains[name].UUIDString()}*"))

    def change(name):
        xml = domains[name].XMLDesc(INACTIVE)
        fleet.connection(A).defineXML(xml.replace("</name>", "</name><title>new</title>", 1))
        wait_for(lambda: marks(name))

    lab.command("strike", "partition", "r01")
    domains["is-unchanged"].setAutostart(1)
    wait_for(lambda: marks("is-unchanged"))
    lab.command("undo", "partition")
    wait_for(lambda: not marks("is-unchanged"))  # the store has it now

    lab.command("strike", "partition", "r01")
    change("waits")
    change("is-given-up")
    fleet.cut_power(A)
    confirm_off(lab, A)
    for name in names[:2]:
        wait_for(lambda: marks(name)[0].name in note_on(lab, name) or hosts_running(fleet, name))
        assert not hosts_running(fleet, name)
    marks("is-given-up")[0].unlink()
    wait_for(lambda: set(fleet.running()) == set(names[1:]))
    lab.command("undo")
    wait_for(lambda: fleet.running().get("waits") == A)
    assert "<title>new" in fleet.domain(A, "waits").XMLDesc()
    wait_for(lambda: not marks("waits"))  # once its host has read the running domain


def test_a_domain_stays_guarded_if_the_hook_is_overwritten_and_the_notes_are_removed(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    etc = lab.layout.host(A).libvirt / "etc"
    with unobserved_until_power_loss(lab, fleet, A):
        (etc / "hooks/qemu.d/gangway").write_text("#!/bin/sh\n")
        shutil.rmtree(etc / "gangway")
        subprocess.run(["sync", "--file-system", etc], check=True)
    wait_for(lambda: fleet.running().get("web", A) != A)

    lab.command("strike", "kill", A)
    lab.command("undo", "power-loss")
    log = lab.layout.host(A).libvirtd_log
    wait_for(lambda: "Failed to autostart" in log.read_text() or starts_on(lab, A, "web") > 1)
    assert A not in hosts_running(fleet, "web")
    with pytest.raises(libvirt.libvirtError, match="remove /var/lib/gangway-guard/"):
        fleet.domain(A, "web").create()
    lab.command("undo")
    wait_for(lambda: not list(etc.parent.glob("lib/gangway-guard/*-*")))
    assert fleet.copies("web")[A] == Copy("shut off", True, False)  # it has lost its autostart


@pytest.mark.skipif(not shutil.which("systemd-tmpfiles"), reason="needs systemd-tmpfiles")
def test_systemd_replaces_the_spare_hook_as_the_lab_does(tmp_path):
    copy = tmp_path / "var/lib/gangway-guard/hook.sh"
    hook = tmp_path / "etc/libvirt/hooks/qemu.d/gangway-spare"
    for file, text in (copy, "guard"), (hook, "overwritten"):
        file.parent.mkdir(parents=True)
        file.write_text(text)
    rules = Path(__file__).resolve().parents[2] / "packaging/gangway.tmpfiles"
    boot = ["--create", "--remove", "--boot"]
    subprocess.run(["systemd-tmpfiles", "--root", tmp_path, *boot, rules], check=True)
    assert hook.read_text() == "guard" and hook.stat().st_mode & 0o100


def test_a_copy_that_ended_with_its_daemon_hides_no_later_migration(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    reached, go_on = lab.folder / "reached", lab.folder / "go-on"
    for host in B, B2:
        hook = lab.layout.host(host).libvirt / "etc/hooks/qemu.d/refuse"
        hook.write_text(
            f'#!/bin/sh\n[ "$2" = start ] && [ ! -e {reached} ] || exit 0\necho {host} >{reached}\n'
            f"until [ -e {go_on} ] || [ ! -e {lab.folder} ]; do sleep 0.1; done\nexit 1\n"
        )
        hook.chmod(0o755)
    drain = lab.start_drain("r01")
    host = wait_for(lambda: reached.exists() and reached.read_text().strip())
    with incoming_qemus_held(lab):  # so that no second attempt overtakes the command
        lab.command("strike", "kill", host)
        go_on.touch()
        lab.gangway("drains", "cancel")
    drain.wait(120)
    wait_for(lambda: host not in fleet.copies("web") and has_no_job(domain))

    domain.migrateToURI3(fleet.uris[host], {}, MIGRATE)
    assert (lab.layout.host(host).libvirt / f"etc/gangway/{domain.UUIDString()}.runs").exists()


def test_a_deleted_domain_is_not_started_though_its_host_was_lost_before_it_had_a_note(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    lab.gangway("cordon", "r02")
    domain = fleet.connection(A).defineXML(xml("web"))
    note = lab.layout.host(A).libvirt / "etc/gangway" / domain.UUIDString()
    wait_for((note.parents[1] / "hooks/qemu.d/gangway").exists)
    fleet.start(A, "first")
    fleet.wait_until_listed({"first": A})
    note.with_suffix(".new").mkdir()  # so that the note cannot be written
    domain.create()
    wait_for(lambda: "web" in lab.vms() and note.with_suffix(".runs").exists())
    fleet.cut_power(A)
    wait_for(lambda: lab.vms()["web"]["state"] == "stopped")
    lab.gangway("vm", "delete", "web")
    wait_for(lambda: "web" not in lab.vms())

    note.with_suffix(".new").rmdir()
    lab.command("undo")
    wait_for(lambda: not note.with_suffix(".runs").exists())
    assert "web" not in lab.vms() and not hosts_running(fleet, "web")


def test_a_domain_that_is_started_again_is_kept_if_its_host_is_lost_between_its_records(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    note = lab.layout.host(A).libvirt / "etc/gangway" / domain.UUIDString()
    wait_for(note.with_suffix(".stamp").exists)
    lab.gangway("cordon", "r02")
    lab.command("strike", "pause", A)
    domain.destroy()
    domain.create()
    assert note.with_suffix(".runs").exists()
    lab.command("undo", "pause")
    wait_for(lambda: not note.exists() or not note.with_suffix(".runs").exists())
    fleet.cut_power(A)
    lab.command("undo")
    wait_for(lambda: hosts_running(fleet, "web") == [A])


def test_a_stop_is_noted_though_the_domain_ran_without_a_permit(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "kill", A)
    shutil.rmtree(lab.layout.host(A).run_dir / "permitted-domains")
    domain.destroy()
    lab.gangway("cordon", "r02")
    fleet.cut_power(A)
    lab.command("undo")
    wait_for(lambda: "web" not in lab.vms() or hosts_running(fleet, "web"))
    assert not hosts_running(fleet, "web")
