"""The upgrade, from what the releases of protocols 5 to 8 have stored: see upgrade_live.py."""

import base64
import json
import subprocess
from pathlib import Path

import pytest
from domains import Fleet
from gangway_lab import processes
from harness import etcdctl, needs_root, wait_for
from upgrades import CONTROLS, HOME, HOSTS, LOST, OFF, OTHERS, RACKS, STARTED
from upgrades import check_open_work, check_upgraded, events_of, is_guarded, processes_of
from virt import move_files

pytestmark = needs_root


def stored_by(protocol):
    stored = json.loads(
        (Path(__file__).parents[1] / f"upgrade/protocol-{protocol}.json").read_text()
    )
    stored["store"] = {key: base64.b64decode(value) for key, value in stored["store"].items()}
    return stored


def load_host(fleet, host, stored):
    files = fleet.lab.layout.host(host)
    files.boot_id.write_text(stored["boot_id"])
    for folder in ("libvirt", "data_dir"):
        for name, content in stored[folder].items():
            file = getattr(files, folder) / name
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(base64.b64decode(content))
            file.chmod(0o755)


def load_domains(fleet, host, stored):
    for each in stored["domains"]:
        if not each["persistent"]:
            fleet.connection(host).createXML(each["xml"])
            continue
        domain = fleet.connection(host).defineXML(each["xml"])
        domain.setAutostart(each["autostart"])
        if each["state"] != "shut off" and host not in (LOST, OFF):
            domain.create()
        if each["state"] == "paused":
            domain.suspend()


def load(lab, stored, hosts=HOSTS, without_power=(LOST, OFF)):
    """Returns a cluster whose daemons have all been killed."""
    fleet = Fleet(lab, hosts)
    for host, each in stored["hosts"].items():
        lab.command("strike", "kill", host)
        load_domains(fleet, host, each)
        load_host(fleet, host, each)
    for host in without_power:
        subprocess.run(["sync", "-f", lab.layout.host(host).libvirt], check=True)
        fleet.cut_power(host, confirm=False)
    for host in CONTROLS:  # its member of the store runs on
        processes.freeze([lab.hosts()[host]["pid"]])
    write = lambda: json.loads(etcdctl(lab, "put", "/filler", "", "--write-out", "json"))
    while write()["header"]["revision"] < stored.get("revision", 0):  # which the records name
        pass
    etcdctl(lab, "del", "/filler")
    for key, value in stored["store"].items():
        etcdctl(lab, "put", key, *([] if value else [""]), value=value)
    for host in CONTROLS:
        lab.command("strike", "kill", host)
    return fleet


def bring_back(fleet):
    fleet.lab.command("undo", "power-loss")
    for host in (LOST, OFF):
        fleet.wait_for_libvirtd(host)


@pytest.mark.parametrize(
    "protocol", [pytest.param(n, marks=pytest.mark.long) for n in (5, 7)] + [6, 8]
)
def test_what_an_earlier_release_stored_opens_whole(lab, protocol):
    stored = stored_by(protocol)
    fleet = load(lab, stored)
    processes = processes_of(fleet)
    lab.command("undo", "kill")
    check_upgraded(fleet, protocol, stored["readings"], processes, lambda: bring_back(fleet))


@pytest.mark.long
def test_the_cordons_rolls_drains_and_stagings_of_protocol_8_go_on(lab):
    fleet = load(lab, stored_by("8-open-work"), RACKS, without_power=())
    lab.command("undo", "kill")
    check_open_work(fleet, 8)


@pytest.mark.long
def test_a_domain_whose_record_is_in_doubt_waits_for_the_administrator(lab):
    stored = stored_by(6)
    store = stored["store"]
    # These lose their checksums, and get the states BOOTING and DELETING.
    for key, state in (("/gangway/guests/left", 1), ("/gangway/guests/taken", 5)):
        store[key] = store[key][6:] + bytes([0x10, state])
    del store["/gangway/guests/waits"]
    for host in (HOME, *OTHERS):  # the restart has not begun
        domains = stored["hosts"][host]["domains"]
        domains[:] = [each for each in domains if "<name>left<" not in each["xml"]]
    fleet = load(lab, stored)
    lab.command("undo", "kill")
    bring_back(fleet)
    fleet.wait_until_live()

    assert "being restarted" in events_of(lab, "coordinator", "left")[-1]
    assert "being deleted" in events_of(lab, "coordinator", "taken")[-1]
    for name, host in (("left", LOST), ("taken", OFF), ("waits", OFF)):
        wait_for(lambda: "vm settle" in lab.vms().get(name, {}).get("last_error", ""))
        assert is_guarded(fleet, host, name)
        lab.gangway("vm", "settle", name, "--on", host)
        fleet.domain(host, name).create()  # this fails if Gangway has started it
        wait_for(lambda: fleet.copies(name) == {host: STARTED})
    wait_for(lambda: not move_files(lab))
