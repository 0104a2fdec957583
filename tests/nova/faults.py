"""Each fault at each end in each phase, while Nova is asked to do something else to the instance.

`make campaigns ONLY=nova` runs it. All cases share one cloud. Five seeds in a row give each case
every request. With LOCAL_DISKS=1 the hosts share no instances' folder.
"""

import contextlib
import itertools
import json
import os
import subprocess
import tomllib

import pytest
from gangway_lab import linux, tables
from moves import Drain, held, never_twice, service_of, strike
from nova_lab import cloud, instances, servers
from nova_lab.api import CINDER, NOVA, Api, Refusal

FAULTS = ["nova-compute", "libvirtd", "gangwayd", "power"]
ENDS = ["source", "dest"]
PHASES = ["preparing", "copying", "paused", "decided", "completing"]
REQUESTS = ["nothing", "abort", "delete", "evacuate", "reboot"]
SEED = int(os.environ.get("SEED") or 0)
LOCAL_DISKS = bool(os.environ.get("LOCAL_DISKS"))
CASES = [
    (fault, end, phase, REQUESTS[(SEED + row + column) % len(REQUESTS)])
    for row, (fault, end) in enumerate(itertools.product(FAULTS, ENDS))
    for column, phase in enumerate(PHASES)
]
OTHER = {"r01": "r02", "r02": "r01"}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    scenario = tomllib.loads(cloud.HOSTS.read_text())
    scenario["libvirt"]["system_disk"] = True  # so that a loss of power drops an unsynced note
    hosts = tmp_path_factory.mktemp("nova") / "hosts.toml"
    hosts.write_text(tables.dumps(scenario))
    # Nova notices a dead host, a stopped or deleted guest and a stray port sooner than by default.
    timers = {"rpc_response_timeout": 40, "sync_power_state_interval": 10}
    timers["running_deleted_instance_poll_interval"] = 10
    timers["heal_instance_info_cache_interval"] = 2
    events = {"handle_virt_lifecycle_events": True}  # as by default
    with cloud.temporary({}, hosts, LOCAL_DISKS, DEFAULT=timers, workarounds=events) as made:
        yield made


@pytest.fixture
def server(site):
    if not Api(site).get(NOVA, "/servers")["servers"]:
        # A nova-compute that is still starting would fail the new instance.
        last = service_of(site, "r01-h01")
        site.wait_for("a heartbeat", lambda: service_of(site, "r01-h01") != last)
        earlier = Api(site).get(CINDER, "/volumes")["volumes"]
        instances.launch(site, f"vm-{len(earlier) + 1}", "r01-h01")
    for host in site.computes():  # libvirt does not sync the folder of what Nova has just defined
        linux.tool("sync", "--file-system", site.lab.system_disk(host.name).data_dir)
    return servers.watch_all(site)[0]


def ask(site, server, request, migration):
    api = Api(site)
    if request == "abort":
        api.delete(NOVA, f"/servers/{server.id}/migrations/{migration['id']}")
    elif request == "delete":
        api.delete(NOVA, f"/servers/{server.id}")
    elif request == "reboot":
        server.act("os-resetState", {"state": "active"})  # or Nova refuses at once
        server.act("reboot", {"type": "HARD"})
    elif request == "evacuate":
        service = f"/os-services/{service_of(site, server.host())['id']}"
        api.put(NOVA, service, {"forced_down": True})
        try:
            server.act("evacuate", {})
        finally:
            api.put(NOVA, service, {"forced_down": False})


def test_without_the_driver_instances_are_only_listed():
    with cloud.temporary(
        {"vm-1": "r01-h01"}, DEFAULT={"compute_driver": "libvirt.LibvirtDriver"}
    ) as site:

        def gangway(*words, status=0):
            done = subprocess.run(site.gangway(*words, "--json"), stdout=subprocess.PIPE)
            assert done.returncode == status
            return json.loads(done.stdout)

        api = Api(site)
        server = servers.Server(site, api, api.get(NOVA, "/servers")["servers"][0]["id"])
        server.check("r01")
        (planned,) = gangway("drain", "r01", "--dry-run", status=3)["moves"]
        drain = gangway("drain", "r01", status=3)
        assert [refusal["reason"] for refusal in drain["refusals"]] == [planned["refused"]]
        assert "OpenStack Nova manages it" in planned["refused"]
        assert not server.migrations() and len(server.events()) == 1
        server.check("r01")


def test_a_source_returns_after_what_stayed_was_evacuated(site, server):
    source, api = server.host(), Api(site)
    service = f"/os-services/{service_of(site, source)['id']}"
    status = lambda: server.migrations()[-1]["status"]
    with never_twice(server):
        with held(site, server, "copying") as is_caught:
            drain = Drain(site, server.rack())
            drain.wait_for("the move", is_caught)
            mend = strike(site, "power", source)
        assert drain.status() == 3
        api.put(NOVA, service, {"forced_down": True})
        server.act("evacuate", {})
        site.wait_for("the evacuation", lambda: status() not in ("accepted", "pre-migrating"))
        assert status() == "done"
        mend()
        site.wait_for("the source to start", lambda: status() == "completed")
        api.put(NOVA, service, {"forced_down": False})
        server.connect()
        server.check(server.rack())
        assert server.host() != source
        drain.uncordon()


def test_a_source_does_not_take_back_the_port_of_a_guest_that_has_left(site, server):
    rack, log = server.rack(), site.logs / f"nova-compute.{server.host()}.log"
    looks = lambda: (site.logs / "neutron-server.log").read_text().count(f"device_id={server.id}")
    # Neutron retries such a request until the source's old binding has gone, so it may act late.
    tries = lambda: log.read_text().count("Updating ports in neutron")
    earlier = tries()
    with held(site, server, "completing") as is_caught:
        drain = Drain(site, rack)
        drain.wait_for("the move", is_caught)
        server.act("os-resetState", {"state": "active"})
        before = looks()
        site.wait_for("Nova's periodic task", lambda: looks() > before + 8 or tries() > earlier)
        assert server.rack() == rack and tries() == earlier
    assert drain.status() == 0
    server.check(OTHER[rack])
    drain.uncordon()


@pytest.mark.parametrize("fault, end, phase, wish", CASES)
def test_one_copy_runs_and_all_records_agree(site, server, fault, end, phase, wish):
    rack = server.rack()
    with never_twice(server):
        with held(site, server, phase) as is_caught:
            drain = Drain(site, rack)
            drain.wait_for(phase, is_caught)
            migration = server.migrations()[-1]
            mend = strike(site, fault, migration[f"{end}_compute"])
            with contextlib.suppress(Refusal):  # the fault may have ended the migration already
                ask(site, server, wish, migration)
        if (fault, end) == ("power", "source") and wish != "delete":
            is_open = (
                lambda each: each["id"] == migration["id"] and each["status"] == migration["status"]
            )
            site.wait_for("the other end", lambda: not any(map(is_open, server.migrations())))
        mend()
        status = drain.status()
        # An evacuation or a reboot that Nova has queued may outlast the drain.
        if status == 0 and wish != "delete":
            assert server.rack() != rack or not server.running_copies()
        if (fault, wish) == ("libvirtd", "delete"):
            state = lambda: (server.details() or {}).get("status")
            site.wait_for("the deletion", lambda: state() in (None, "ERROR"))
            if state():  # as with any deletion that finds libvirtd dead
                ask(site, server, wish, migration)
        server.wait_for_agreement()
        drain.uncordon()

        if wish == "delete":
            assert not server.details()
        elif fault != "power" and wish in ("nothing", "abort"):
            assert status == 0 or (status, wish) == (3, "abort")
            server.check(OTHER[rack] if status == 0 else rack)
        else:
            assert status in (0, 3)
            if server.details()["status"] != "ACTIVE":
                server.act("reboot", {"type": "HARD"})
            server.wait_for_agreement()
            server.connect()
            server.check(server.rack())
