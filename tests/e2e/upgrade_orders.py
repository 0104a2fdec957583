"""Upgrades the control hosts of earlier releases in each order. `make test-upgrade` runs it."""

import os
import subprocess

import harness
import pytest
from domains import Fleet
from harness import wait_for
from restore_lab import CONTROLS, OldSite
from virt import Copy, move_files

HOMES = {"web": "r01-h01", "db": "r02-h01"}
RUNNING = Copy("running", True, True)
OLD_BINS = os.environ["GANGWAY_OLD_BINS"].split()


def start_site(lab, monkeypatch, programs):
    monkeypatch.setenv("GANGWAY_OLD_BIN", programs)
    monkeypatch.setattr(harness, "BIN", harness.BIN)  # OldSite changes it
    site, fleet = OldSite(lab), Fleet(lab)
    for name, host in HOMES.items():
        fleet.start(host, name, autostart=True)
    wait_for(lambda: [vm["state"] for vm in lab.vms().values()] == ["running"] * 2)
    return site, fleet


def reboot(fleet, host):
    subprocess.run(["sync", "-f", fleet.lab.layout.host(host).libvirt], check=True)
    fleet.cut_power(host, confirm=False)
    fleet.lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(host)


@pytest.mark.parametrize("coordinators_turn", range(3))
@pytest.mark.parametrize("programs", OLD_BINS[1:])
def test_no_order_of_the_control_hosts_fences_a_domain(
    lab, monkeypatch, programs, coordinators_turn
):
    site, fleet = start_site(lab, monkeypatch, programs)
    coordinator = site.status()["coordinator"]
    order = [host for host in CONTROLS if host != coordinator]
    order.insert(coordinators_turn, coordinator)
    for host in order:
        log = lab.layout.host(host).log
        start = len(log.read_text())
        site.upgrade(host)
        wait_for(lambda: "is control host" in log.read_text()[start:])
        if host == order[1]:
            reboot(fleet, HOMES["db"])
    for host in fleet.uris:
        site.upgrade(host)
    site.install_client()
    fleet.wait_until_live()

    wait_for(lambda: not move_files(lab))
    for name, host in HOMES.items():
        wait_for(lambda: fleet.copies(name) == {host: RUNNING})
    lab.gangway("drain", "r01", "--max-pause", "60s")
