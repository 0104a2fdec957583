"""A record in the store that cannot be parsed costs only its own guest's moves."""

import json
from base64 import b64encode
from pathlib import Path

import pytest
from harness import execute, scenario, vms, wait_for
from https import Api

KEY = "/gangway/guests/web-0001"


def exchange_record(lab, value, key=KEY):
    """Returns what was there."""
    port = json.loads(lab.layout.description.read_text())["ports"]["store"]
    etcd = Api(lab, "control-1", f"{lab.hosts()['control-1']['address']}:{port}")
    request = {"key": b64encode(key.encode()).decode(), "value": value, "prev_kv": True}
    return etcd.json("POST /v3/kv/put", request)["prev_kv"]["value"]


def status(lab):
    return json.loads(lab.gangway("status", "--json").stdout)


def unreadable(lab):
    return status(lab)["unreadable_records"]


def logs_of_r02(lab):
    hosts = [host for name, host in lab.hosts().items() if name.startswith("r02")]
    return [log for host in hosts for log in Path(host["data_dir"], "vault").glob("*.log")]


@pytest.mark.long
def test_an_unreadable_record_costs_only_its_own_guests_moves(lab):
    file = lab.write(scenario(vms(count=2, memory="2MiB"), hosts=(1, 2, 2)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root, "--loopback")
    lab.drain("r01", "--to", "r02")
    before = lab.vms()
    good = exchange_record(lab, b64encode(b"\xff\xff").decode())
    wait_for(lambda: unreadable(lab) == [KEY])
    assert lab.vms()["web-0001"]["state"] == "unreadable"
    assert "unreadable" in lab.gangway("vm", "delete", "web-0001", status=1).stderr

    # The other guest leaves, and only the hosts that the record named are in doubt.
    said = lab.gangway("drain", "r02", "--to", "r03", "--max-pause", "60s", status=3).stdout
    assert "Safe to switch off" not in said
    assert lab.vms()["web-0002"]["rack"] == "r03"
    lab.gangway("drain", "r01")

    # Control hosts that start with that record in the store doubt every host.
    for name in ("control-1", "control-2", "control-3"):
        lab.command("strike", "kill", name)
    lab.command("undo")
    assert unreadable(lab) == [KEY]
    lab.gangway("drain", "r01", status=3)
    assert len(logs_of_r02(lab)) >= 2

    exchange_record(lab, good)
    wait_for(lambda: not unreadable(lab))
    wait_for(lambda: not any(host["unmanaged_guests"] for host in status(lab)["hosts"]))
    assert lab.vms()["web-0001"] == before["web-0001"]
    lab.gangway("vm", "export-image", "web-0001", lab.folder / "image")
    lab.drain("r02", "--to", "r03")

    # An earlier drain, which is safe, must not pass for the latest.
    latest = json.loads(lab.gangway("drains", "list", "--json").stdout)[-1]["id"]
    exchange_record(lab, b64encode(b"\xff\xff").decode(), f"/gangway/drains/{latest}")
    assert "unreadable" in lab.gangway("drains", "report", status=1).stderr
