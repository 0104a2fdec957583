"""A lost domain is started again, but never while another host may run it."""

import json
import subprocess
import tomllib

import libvirt
import pytest
from domains import Fleet, disk, xml
from gangway_lab import linux, tables
from harness import BIN, needs_root, wait_for
from test_domain_restarts import AUTOSTARTED, starts_on
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]

A, A2, B, B2 = "r01-h01", "r01-h02", "r02-h01", "r02-h02"
MIGRATE = (
    libvirt.VIR_MIGRATE_LIVE
    | libvirt.VIR_MIGRATE_PEER2PEER
    | libvirt.VIR_MIGRATE_TUNNELLED
    | libvirt.VIR_MIGRATE_PERSIST_DEST
    | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
)


def note_on(lab, name):
    return lab.vms().get(name, {}).get("last_error", "")


def kinds_of_event(lab, name):
    events = json.loads(lab.gangway("events", "--json").stdout)
    return [each["kind"] for each in events if each["subject"] == name and each["kind"] != "down"]


def hosts_running(fleet, name):
    return [host for host, copy in fleet.copies(name).items() if copy.state == "running"]


def answered(question):
    """None while there is no coordinator."""
    try:
        return question()
    except (AssertionError, ValueError, subprocess.CalledProcessError):
        return None


def without_probe(lab):
    lab.set_probe("#!/bin/sh\nexit 1\n")


def test_a_domain_that_was_migrated_in_a_rack_that_is_cut_off_is_not_started_again(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    domain = fleet.start(A, "web")
    fleet.start(A, "left")
    fleet.wait_until_listed({"web": A, "left": A})
    probe = lab.layout.power_probe.read_text()
    without_probe(lab)  # or else, after a slow migration, "left" would wait for its own host
    lab.command("strike", "partition", "r01")
    domain.migrateToURI3(fleet.uris[A2], {}, MIGRATE)
    fleet.cut_power(A)
    lab.set_probe(probe)

    wait_for(lambda: f"libvirt on {A2} to say" in note_on(lab, "web"))
    assert lab.vms()["web"]["state"] == "stopped"
    assert "gangway vm reboot web" in note_on(lab, "web")
    lab.command("undo", "partition")
    wait_for(lambda: set(fleet.running()) == {"web", "left"})
    assert fleet.running()["web"] == A2 and hosts_running(fleet, "web") == [A2]
    assert kinds_of_event(lab, "web") == []


def test_a_probe_that_has_called_a_live_host_off_is_not_believed_about_it(lab):
    def restart_control_hosts():
        for name in ("control-1", "control-2", "control-3"):
            lab.command("strike", "kill", name)
        lab.command("undo", "kill")

    def trials():
        return kinds_of_event(lab, A).count("probe")

    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    right = lab.layout.power_probe.read_text()
    asked = lab.folder / "asked"
    lab.set_probe(f'#!/bin/sh\n[ "$1" = {A} ] || exit 0\necho >>{asked}\nexit 2\n')
    restart_control_hosts()  # a new coordinator tries the probe at once
    wait_for(lambda: answered(trials) == 1)

    lab.command("strike", "partition", "r01")
    restart_control_hosts()  # and the next one must remember the result
    asked.write_text("")
    wait_for(lambda: len(asked.read_text()) >= 6)
    assert lab.vms()["web"]["state"] == "running" and hosts_running(fleet, "web") == [A]

    lab.set_probe(right)
    lab.command("undo", "partition")
    wait_for(lambda: answered(trials) == 2)
    fleet.wait_until_attended(fleet.uris)
    fleet.cut_power(A)
    wait_for(lambda: fleet.running().get("web") in (B, B2))


def test_a_rebooted_host_starts_all_that_it_still_had_although_another_is_silent(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    large = ["web-1", "web-2", "web-3"]  # together they have more memory than their host
    for name in large:
        fleet.connection(A).defineXML(xml(name).replace(">32<", ">400<")).create()
    domain = fleet.start(A, "migrated")
    fleet.wait_until_listed(dict.fromkeys([*large, "migrated"], A))
    lab.command("strike", "kill", A2)
    lab.command("strike", "kill", A)  # so only the hook sees the migration
    domain.migrateToURI3(fleet.uris[A2], {}, MIGRATE)
    stop = lab.layout.host(A).libvirt / f"etc/gangway/{domain.UUIDString()}.stopped"
    wait_for(stop.exists)
    subprocess.run(["sync", stop, stop.parent], check=True)
    fleet.cut_power(A)
    lab.command("undo", "power-loss")

    wait_for(lambda: all(lab.vms()[name]["epoch"] > 1 for name in large))
    fleet.wait_until_listed(dict.fromkeys(large, A))
    wait_for(lambda: all(hosts_running(fleet, name) == [A] for name in large))
    assert starts_on(lab, A, "migrated") == 1


def test_on_a_hosts_own_word_its_domains_start_only_there(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    by_hand = [f"web-{n}" for n in range(4)]
    uuids = {name: fleet.start(A, name).UUIDString() for name in [*by_hand, "db"]}
    fleet.wait_until_listed(dict.fromkeys(uuids, A))
    lab.gangway("cordon", A)
    file = lab.layout.host(A).config
    good = file.read_text()
    config = tomllib.loads(good)
    del config["guests"]["libvirt_uri"]
    file.write_text(tables.dumps(config))
    fleet.cut_power(A)
    lab.command("undo", "power-loss")

    for name in uuids:
        wait_for(lambda: f"libvirt on {A} to say" in note_on(lab, name))
        assert lab.vms()[name]["state"] == "stopped" and not hosts_running(fleet, name)
    lab.gangway("vm", "reboot", "db")
    assert hosts_running(fleet, "db") == [fleet.running()["db"]] != [A]

    lab.command("strike", "kill", A)
    wait_for(lambda: fleet.copies("db").get(A) == Copy("shut off", True, False))
    for name in by_hand[1:]:
        for notes in "etc/gangway", "lib/gangway-guard":
            (lab.layout.host(A).libvirt / notes / uuids[name]).unlink()
        fleet.domain(A, name).create()
    file.write_text(good)
    lab.command("undo", "kill")
    wait_for(lambda: set(fleet.running()) == set(uuids))
    for name in by_hand:
        assert fleet.running()[name] == A and list(fleet.copies(name)) == [A]


def test_a_start_that_fails_is_tried_again_and_the_domain_keeps_its_autostart(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    files = {name: lab.layout.guests / f"{name}.img" for name in ("leaves", "waits")}
    for name, file in files.items():
        file.write_bytes(bytes(1 << 20))
        fleet.start(A, name, devices=disk(file), autostart=True)
    fleet.wait_until_listed(dict.fromkeys(files, A))
    lab.gangway("cordon", "r02")
    fleet.cut_power(A)
    locks = {}  # as an NFS server keeps those of a dead host
    try:
        for name, file in files.items():
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            locks[name] = subprocess.Popen(["qemu-io", "-f", "raw", file], **pipes)
            assert locks[name].stdout.read(7) == b"qemu-io"
        lab.gangway("uncordon", "r02")
        for name in files:
            wait_for(lambda: "lock" in note_on(lab, name))
            wait_for(lambda: kinds_of_event(lab, name) == ["rebooted", "not_started"])
        locks["leaves"].kill()
        wait_for(lambda: AUTOSTARTED in fleet.copies("leaves").values())
        wait_for(lambda: kinds_of_event(lab, "leaves") == ["rebooted", "not_started", "rebooted"])

        lab.gangway("cordon", "r02")
        lab.command("undo", "power-loss")
        wait_for(lambda: f"{A} could not start it" in note_on(lab, "waits"))
    finally:
        for lock in locks.values():
            lock.kill()
            lock.wait()
    wait_for(lambda: fleet.copies("waits") == {A: AUTOSTARTED})


def test_a_second_copy_is_reported_and_once_it_has_gone_it_prevents_no_restart(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    definition = fleet.start(A, "web", autostart=True).XMLDesc()
    fleet.wait_until_listed({"web": A})
    mistake = fleet.connection(B).createXML(definition)
    wait_for(lambda: kinds_of_event(lab, "web") == ["doubled"])
    assert f"both {A} and {B}" in note_on(lab, "web")
    assert "RUNS TWICE" in lab.gangway("status").stdout
    mistake.destroy()
    wait_for(lambda: not note_on(lab, "web"))
    fleet.cut_power(A)
    wait_for(lambda: AUTOSTARTED in fleet.copies("web").values())


def test_the_guard_is_put_back_and_goes_only_with_a_host_that_has_given_up_its_domains(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    uuid = fleet.start(A, "web", autostart=True).UUIDString()
    saved = fleet.start(A, "saved")  # libvirt says "migrating" of one that it has restored paused
    saved.suspend(), saved.managedSave()
    fleet.wait_until_listed({"web": A})
    saved.create()
    fleet.wait_until_listed({"web": A, "saved": A})
    files = lab.layout.host(A)
    hook = files.libvirt / "etc/hooks/qemu.d/gangway"
    hook.unlink()
    wait_for(hook.exists)

    assert "still heard from" in lab.gangway("host", "forget", A, status=1).stderr
    lab.command("strike", "kill", A)
    inside = ["nsenter", f"--net=/run/netns/{lab.hosts()[A]['netns']}", files.enter]
    linux.tool(*map(str, [*inside, BIN / "gangwayd", "--config", files.config, "leave"]))
    assert not lab.vms() and not (files.libvirt / "etc/gangway" / uuid).exists()
    assert fleet.copies("web") == {A: AUTOSTARTED}

    # Until it is forgotten, it might run any domain.
    fleet.start(B, "db")
    fleet.wait_until_listed({"db": B})
    fleet.cut_power(B)
    wait_for(lambda: f"libvirt on {A} to say" in note_on(lab, "db"))
    lab.gangway("host", "forget", A)
    assert A not in lab.gangway("host", "list").stdout
    wait_for(lambda: fleet.running().get("db") in (A2, B2))
