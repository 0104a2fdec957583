"""What is said of a host that is cut off, and of a guest that stays down."""

import json
import re

import pytest
from domains import Fleet, xml
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, scenario, vms, wait_for
from https import Api
from test_lost_guests import GUEST, HOST, edit_config

pytestmark = [needs_root, pytest.mark.long]


def test_a_rack_is_not_safe_while_a_paused_copy_may_live_there(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    holds = Breakpoints(lab.layout)
    holds.set(GUEST, "resumed", "test")
    drain = lab.start_drain("r01")
    wait_for(lambda: holds.caught_on(GUEST, "resumed"))
    lab.command("strike", "partition", HOST)
    holds.release(GUEST, "resumed", "test")

    def waits_for_the_source():
        [progress] = json.loads(lab.gangway("drains", "list", "--json").stdout)
        assert not progress["safe_to_switch_off"]
        return "has ended its paused copies" in progress["waiting_for"]

    wait_for(waits_for_the_source)
    listed = lab.gangway("vm", "list", "--json")
    assert HOST in listed.stderr and [vm["name"] for vm in json.loads(listed.stdout)] == [GUEST]
    lab.gangway("drains", "cancel")
    assert drain.wait(120) == 3
    again = lab.start_drain("r01")  # it has no move of its own
    latest = lambda: json.loads(lab.gangway("drains", "list", "--json").stdout)[-1]
    wait_for(lambda: again.poll() is not None or "paused copies" in latest()["waiting_for"])
    assert again.poll() is None
    lab.command("undo")
    assert again.wait(120) == 0


def test_a_guest_whose_starts_fail_stays_down_in_the_metrics(lab):
    def seconds_down():
        scrape = Api(lab).send("GET /metrics").body.decode()
        return float(re.search(r"^gangway_guest_down_seconds (.*)", scrape, re.M)[1])

    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    lab.gangway("cordon", "r02")
    lab.command("strike", "power-loss", HOST, "--no-confirm")
    edit_config(lab, HOST, lambda config: config["guests"].update(emulated_program="/bin/false"))
    lab.command("undo")
    wait_for(lambda: "could not start it" in lab.vms()[GUEST]["last_error"])
    epoch, seen = lab.vms()[GUEST]["epoch"], [seconds_down()]
    wait_for(lambda: seen.append(seconds_down()) or lab.vms()[GUEST]["epoch"] >= epoch + 2)
    assert seen[0] > 0 and seen == sorted(seen)
    lab.gangway("uncordon", "r02")
    wait_for(lambda: lab.vms()[GUEST]["state"] == "running")
    assert seconds_down() == 0


def test_the_doctor_warns_of_an_autostart_that_no_lock_would_stop(lab):
    fleet = Fleet(lab)
    disks = {
        "on-file": "<disk type='file'><source file='/var/tmp/a.img'/><target dev='vda'/></disk>",
        "on-lun": "<disk type='block'><source dev='/dev/lun'/><target dev='vda'/></disk>",
    }
    for name, disk in disks.items():
        fleet.connection(HOST).defineXML(xml(name, devices=disk)).setAutostart(1)
    findings = json.loads(lab.gangway("doctor", "--json").stdout)["findings"]
    assert [(f["severity"], f["guests"]) for f in findings if f["topic"] == "locks"] == [
        ("WARNING", ["on-lun"])
    ]
