"""A lost guest does not stay down, a running one is not taken for lost, and the events are true."""

import json
import subprocess
import tomllib

import pytest
from gangway_lab import processes, tables
from harness import BIN, needs_root, scenario, vms, wait_for
from test_wrong_store import await_marks, disputing, exchange_store

pytestmark = [needs_root, pytest.mark.long]

GUEST, HOST = "web-0001", "r01-h01"


def edit_config(lab, host, change):
    file = lab.layout.host(host).config
    config = tomllib.loads(file.read_text())
    change(config)
    file.write_text(tables.dumps(config))


def hosts_of(lab):
    return json.loads(lab.gangway("host", "list", "--json").stdout)


def kinds_of_event(lab, name):
    return [each["kind"] for each in lab.events(name) if each["kind"] != "down"]


def accept_store(lab, hosts):
    wait_for(lambda: len(disputing(lab)) == hosts)
    lab.gangway("store", "accept", json.loads(lab.gangway("status", "--json").stdout)["store_id"])


def test_a_guest_that_one_host_cannot_start_goes_to_another_and_one_that_none_can_says_so(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    lab.drain("r01")
    host = lab.vms()[GUEST]["host"]
    edit_config(lab, host, lambda config: config["guests"].update(emulated_program="/bin/false"))
    lab.command("strike", "kill", host)
    lab.command("undo", "kill")
    wait_for(lambda: lab.layout.host(host).log.read_text().count("ready, with") == 2)
    processes.kill([lab.log(GUEST)[-1]["pid"]])
    wait_for(lambda: (vm := lab.vms()[GUEST])["host"] != host and vm["state"] == "running")
    wait_for(lambda: kinds_of_event(lab, GUEST)[-1] == "restored")

    lab.command("strike", "wipe", "r02")
    lab.command("undo")
    wait_for(lambda: lab.vms()[GUEST]["state"] == "failed")
    assert kinds_of_event(lab, GUEST)[-1] == "failed"


def test_a_guest_leaves_a_host_that_has_returned_with_too_little_memory(lab):
    lab.up(scenario(vms(count=2, memory="8MiB"), hosts=(1, 2), host_memory="16MiB"))
    lab.gangway("cordon", "r02")
    lab.command("strike", "power-loss", HOST, "--no-confirm")
    edit_config(lab, HOST, lambda config: config.update(memory="8MiB"))
    lab.command("undo")
    wait_for(lambda: any("already hold" in vm["last_error"] for vm in lab.vms().values()))
    lab.gangway("uncordon", "r02")
    wait_for(lambda: all(vm["state"] == "running" for vm in lab.vms().values()))


def test_a_paused_drain_does_not_hold_a_restore_to_its_cap(lab):
    family = vms(count=1, memory="80MiB", zero=0, pools={}, compress=1.0, dirty="0kB/s")
    lab.up(scenario(family, hosts=(2, 3), host_memory="128MiB", cap="400Mbps"))
    lab.drain("r01")
    lab.gangway("uncordon", "r01")
    lab.gangway("drain", "r02", "--cap", "4Mbps", "--max-pause", "60s", "--detach")
    lab.gangway("drains", "pause")
    lab.command("strike", "power-loss", lab.vms()[GUEST]["host"])
    caps = lambda: {
        rack["uplink"]["cap_bits_per_second"]
        for rack in json.loads(lab.gangway("status", "--json").stdout)["racks"]
    }
    is_back = lambda: (vm := lab.vms()[GUEST])["rack"] == "r01" and vm["state"] == "running"
    wait_for(is_back)  # at the drain's cap it would take 170 s
    wait_for(lambda: 4_000_000 in caps())


def test_a_running_drains_cap_does_not_keep_a_lost_guest_down(lab):
    family = vms(count=1, memory="40MiB", zero=0, pools={}, compress=1.0, dirty="0kB/s")
    lab.up(scenario(family, hosts=(2, 2), cap="400Mbps"))
    lab.drain("r01")
    lab.gangway("uncordon", "r01")
    lab.gangway("drain", "r02", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
    lost = lab.vms()[GUEST]["host"]
    lab.command("strike", "power-loss", lost)
    # Across the uplink it would take over four minutes.
    wait_for(lambda: (vm := lab.vms()[GUEST])["host"] != lost and vm["state"] == "running")
    assert lab.vms()[GUEST]["rack"] == "r02"
    lab.gangway("drains", "set-cap", "400Mbps")
    wait_for(lambda: (vm := lab.vms()[GUEST])["rack"] == "r01" and vm["state"] == "running")


def test_a_restore_that_must_cross_says_which_cap_it_waits_for(lab):
    family = vms(count=2, memory="40MiB", zero=0, pools={}, compress=1.0, dirty="0kB/s")
    lab.up(scenario(family, hosts=(2, 2), host_memory="64MiB", cap="400Mbps"))
    lab.drain("r01")
    lab.gangway("uncordon", "r01")
    lab.gangway("drain", "r02", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
    lab.command("strike", "power-loss", lab.vms()[GUEST]["host"])
    wait_for(lambda: "to cross from r02, under the cap of drain" in lab.vms()[GUEST]["note"])


def test_a_drain_whose_racks_have_both_lost_power_can_be_cancelled(lab):
    family = vms(count=2, memory="16MiB", zero=0, pools={}, compress=1.0, dirty="0kB/s")
    lab.up(scenario(family, hosts=(2, 2), cap="4Mbps"))
    lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
    wait_for(lambda: any(vm["destination"] for vm in lab.vms().values()))
    lab.command("strike", "power-loss", "r02")
    lab.command("strike", "power-loss", "r01")
    wait_for(lambda: not any(each["live"] for each in hosts_of(lab)))
    for host in ("r01-h01", "r01-h02"):
        lab.gangway("host", "confirm-off", host)
    wait_for(lambda: all(vm["state"] == "stopped" for vm in lab.vms().values()))
    assert not any(vm["destination"] for vm in lab.vms().values())
    lab.gangway("drains", "cancel")


def test_a_second_daemon_with_a_live_hosts_name_does_not_register(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    twin = lab.folder / "twin"
    twin.mkdir()
    (twin / "boot-id").write_text("another-machine\n")
    config = tomllib.loads(lab.layout.host(HOST).config.read_text())
    del config["log"]
    config["address"] = config["address"].split(":")[0] + ":7999"
    config |= {key: str(twin / key) for key in ("data_dir", "run_dir")}
    (twin / "host.toml").write_text(tables.dumps(config | {"boot_id_file": str(twin / "boot-id")}))
    inside = ["nsenter", f"--net=/run/netns/{lab.hosts()[HOST]['netns']}"]
    with open(twin / "log", "w") as log:
        daemon = subprocess.Popen(
            [*inside, BIN / "gangwayd", "--config", twin / "host.toml"], stderr=log
        )
    try:
        wait_for(lambda: "another daemon runs as" in (twin / "log").read_text())
    finally:
        daemon.kill()
        daemon.wait()
    assert lab.vms()[GUEST]["epoch"] == 1 and len(lab.log(GUEST)) == 1


def test_an_accepted_backup_does_not_start_a_guest_that_has_moved_since(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.drain("r01")
    await_marks(lab)
    lines = lab.log(GUEST)
    exchange_store(lab, save_as="real", put_back="backup", also_off=["r01"])
    accept_store(lab, 3)
    wait_for(lambda: "to end its own copy" in lab.vms()[GUEST]["last_error"])
    assert [each["event"] for each in lab.log(GUEST)].count("start") == 1
    assert processes.is_alive(next(e["pid"] for e in reversed(lines) if e["host"] != HOST))
