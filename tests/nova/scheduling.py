"""What Gangway makes of Nova's scheduler and conductor. `make campaigns ONLY=nova-scheduling`."""

import json

import pytest
from gangway_lab import linux
from nova_case import gangway, launch, need
from nova_lab import cloud, instances
from nova_lab.api import NEUTRON, NOVA, PLACEMENT, Api
from nova_lab.site import CONTROLLER
from nova_records import lasting_differences


@pytest.fixture(scope="module")
def site():
    with cloud.temporary({}) as made:
        yield made


def test_a_dry_run_keeps_to_a_filter_that_only_the_scheduler_knows(site):
    api = Api(site)
    usual = api.get(NOVA, f"/flavors/{instances._FLAVOR}")["flavor"]
    sizes = {key: usual[key] for key in ("ram", "vcpus", "disk")}
    flavor = api.create(NOVA, "/flavors", name="choosy", **sizes)["id"]
    specs = {"capabilities:hypervisor_hostname": "<or> r01-h01 <or> r02-h02"}
    api.post(
        NOVA, f"/flavors/{flavor}/os-extra_specs", {"extra_specs": usual["extra_specs"] | specs}
    )
    server = launch(site, "r01-h01", volumes=0, flavorRef=flavor)

    def plan(to):
        status, said = gangway(site, "vm", "move", server.domain, "--to", to, "--dry-run", "--json")
        found = json.JSONDecoder().raw_decode(said[said.index("{") :])[0]
        assert not found["unasked_instances"]
        return status, found["moves"][0]

    providers = lambda: api.get(PLACEMENT, "/resource_providers")["resource_providers"]
    before = providers()  # each allocation would raise a generation
    status, move = plan("r02")
    assert (status, move["destination"]) == (0, "r02-h02")
    status, move = plan("r02-h01")
    assert status == 3 and "refused by Nova's scheduler" in move["refused"]
    assert providers() == before and not server.migrations()


def test_an_instance_whose_deleted_port_nova_has_missed_is_not_left_in_error(site):
    def sql(script):
        client = site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER
        return linux.tool(*client, "nova", script=script).strip()

    server = launch(site, "r01-h01")
    api, body = server._api, {"interfaceAttachment": {"net_id": server._port["network_id"]}}
    added = api.post(NOVA, f"/servers/{server.id}/os-interface", body)["interfaceAttachment"]
    row = f"WHERE instance_uuid = '{server.id}'"
    cache = sql(f"SELECT HEX(network_info) FROM instance_info_caches {row}")
    api.delete(NEUTRON, f"/v2.0/ports/{added['port_id']}")
    need("the port's end", lambda: not lasting_differences(server))
    need("Nova's news of it", lambda: added["mac_addr"] not in str(server.details()))

    def fails_in_the_conductor():  # unless one of Nova's own tasks has mended the cache first
        sql(f"UPDATE instance_info_caches SET network_info = UNHEX('{cache}') {row}")
        other = "r02-h01" if server.host() == "r01-h01" else "r01-h01"
        status, said = gangway(
            site, "vm", "move", server.domain, "--to", other, "--max-pause", "5m"
        )
        assert status == 0, said
        return any(each["dest_compute"] is None for each in server.migrations())

    need("a migration that fails in Nova's conductor", fails_in_the_conductor)
    assert server.state()[:2] == ("ACTIVE", None) and not lasting_differences(server)
