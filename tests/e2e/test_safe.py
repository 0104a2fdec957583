"""No silence, no old evidence and no late request makes an answer wrong."""

import json
import subprocess
import time
import tomllib

import pytest
from domains import Fleet, xml
from gangway_lab import tables
from harness import BIN, needs_root, scenario, vms, wait_for
from https import Api, api_addresses, coordinator_address
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]
HOST = "r01-h01"
TINY = scenario(vms(count=2, memory="1MiB"), hosts=(2, 2))


def verdicts(lab):
    """Whether the latest drain is safe, by each way of asking."""
    api = Api(lab)
    listed = api.json("GET /v1/drains")["drains"][-1]
    answers = [listed, api.json(f"GET /v1/drains/{listed['id']}")]
    answers.append(api.json(f"GET /v1/drains/{listed['id']}/report")["drain"])
    command = [BIN / "gangway", "--config", lab.layout.client_config, "drains"]
    statuses = [subprocess.call([*command, verb]) for verb in ("watch", "report")]
    return {each["safe_to_switch_off"] for each in answers} | {each == 0 for each in statuses}


def test_a_host_that_cannot_be_asked_is_safe_only_while_it_is_off(lab):
    fleet = Fleet(lab)
    fleet.connection(HOST).defineXML(xml("idle")).setAutostart(True)
    fleet.drain("r01")
    lab.command("strike", "kill", HOST)
    assert verdicts(lab) == {False}
    lab.command("undo", "kill")
    wait_for(lambda: verdicts(lab) == {True})

    fleet.cut_power(HOST)
    lab.gangway("host", "confirm-off", HOST)
    assert verdicts(lab) == {False}
    lab.gangway("host", "confirm-off", HOST, "--stays-off")
    wait_for(lambda: verdicts(lab) == {True})
    lab.command("strike", "kill", HOST)
    lab.command("undo", "power-loss")  # libvirt starts the domain, and the daemon stays down
    wait_for(lambda: fleet.copies("idle") == {HOST: Copy("running", True, True)})
    assert verdicts(lab) == {False}


def test_a_host_without_libvirt_uri_is_not_safe_while_a_domain_runs_there(lab):
    fleet = Fleet(lab)
    known = fleet.start(HOST, "known")
    fleet.wait_until_listed({"known": HOST})
    file = lab.layout.host(HOST).config
    config = tomllib.loads(file.read_text())
    del config["guests"]["libvirt_uri"]
    file.write_text(tables.dumps(config))
    lab.command("strike", "kill", HOST)
    lab.command("undo", "kill")
    assert "known" in fleet.drain("r01", status=3)
    known.destroy()
    fleet.wait_until_listed({})

    fleet.drain("r01")
    known.create()
    assert verdicts(lab) == {False}
    assert "domain known" in lab.gangway("drains", "watch", status=3).stdout
    known.destroy()
    wait_for(lambda: verdicts(lab) == {True})


def test_a_replaced_coordinator_gives_no_old_answer(lab):
    lab.up(TINY)
    drain = json.loads(lab.gangway("drain", "r02", "--json").stdout)["id"]
    old = json.loads(lab.gangway("status", "--json").stdout)["coordinator"]
    config = tomllib.loads(lab.layout.client_config.read_text())
    address = api_addresses(lab)[int(old[-1]) - 1]
    config["api"].sort(key=lambda each: each != address)
    lab.layout.client_config.write_text(tables.dumps(config))
    only_its_api = """table ip apart {
        chain arriving { type filter hook input priority 0; iifname uplink tcp dport != 7443 drop; }
        chain leaving { type filter hook output priority 0; oifname uplink tcp sport != 7443 drop; }
    }"""
    nft = ["ip", "netns", "exec", lab.hosts()[old]["netns"], "nft", "-f", "-"]
    subprocess.run(nft, input=only_its_api, text=True, check=True)
    lab.gangway("uncordon", "r02")

    for what in ("rack", "host"):
        rows = json.loads(lab.gangway(what, "list", "--json").stdout)
        assert len(rows) >= 2 and not any(row["cordoned"] for row in rows)
    api = Api(lab, address=address)
    for path in ("/v1/drains", "//v1/drains", "v1/drains"):
        assert api.status(f"GET {path}/{drain}/report") != 200
    assert "gangway_coordinator 0" in api.send("GET /metrics").body.decode().splitlines()


def test_a_late_request_does_not_undo_a_later_one(lab):
    lab.up(TINY)
    late = Api(lab, address=coordinator_address(lab))
    late.status("GET /healthz")  # from here on, the next request may be under way
    lab.gangway("drain", "r02")
    time.sleep(1.1)  # no client gives a request up sooner
    uncordon = "POST /v1/cordons", {"places": ["r02"], "cordoned": False}
    assert late.status(*uncordon) in (307, 503)
    lab.gangway("drains", "watch")
    assert Api(lab).status(*uncordon) == 200


def test_open_connections_do_not_lock_their_administrator_out(lab):
    lab.up(TINY)
    address = coordinator_address(lab)
    watchers = [Api(lab, address=address) for _ in range(40)]
    assert [each.status("GET /healthz") for each in watchers] == [200] * 40
    lab.gangway("cordon", "r01")


def test_a_pause_is_held_against_its_groups_limit(lab):
    lab.up(scenario(vms(count=1, memory="4MiB"), hosts=(1, 2)))
    lab.gangway("vm", "delete", "web-0001")
    file = lab.layout.definitions
    file.write_text(file.read_text().replace("[[vm]]", '[[vm]]\ngroup = "giants"'))
    lab.gangway("vm", "create", file)
    lab.gangway("group", "set", "giants", "--max-pause", "60s")
    lab.gangway("drain", "r01", "--max-pause", "1ms")

    def over_limit():
        lines = Api(lab).send("GET /metrics").body.decode().splitlines()
        return [line.split()[1] for line in lines if line.startswith("gangway_drain_pauses_over")]

    assert wait_for(over_limit) == ["0"]


def test_a_guest_for_a_host_that_is_off_is_created_on_another_and_the_command_says_so(lab):
    lab.up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2)))
    lab.gangway("vm", "delete", "web-0001")
    lab.command("strike", "power-loss", HOST)
    hosts = lambda: json.loads(lab.gangway("host", "list", "--json").stdout)
    wait_for(lambda: [each["name"] for each in hosts() if not each["live"]] == [HOST])
    said = lab.gangway("vm", "create", lab.layout.definitions).stdout
    assert f"web-0001 is on r01-h02, not on {HOST}." in said
    vm = lab.vms()["web-0001"]
    assert (vm["host"], vm["state"], int(vm["epoch"])) == ("r01-h02", "running", 1), vm
    assert "reboot" not in lab.gangway("events").stdout
