"""Control hosts whose configurations differ."""

import json
import tomllib

import pytest
from gangway_lab import tables
from harness import scenario, vms, wait_for

CONTROL = ["control-1", "control-2", "control-3"]


@pytest.mark.long
def test_the_safest_setting_counts_whoever_coordinates(lab):
    def status():
        return json.loads(lab.gangway("status", "--json").stdout)

    lab.up(scenario(vms(count=2, memory="2MiB"), hosts=(1, 2)))
    careful, *others = CONTROL
    for name in others:
        file = lab.layout.host(name).config
        config = tomllib.loads(file.read_text())
        config["control"]["copies"] = 1
        file.write_text(tables.dumps(config))
        lab.command("strike", "kill", name)
        lab.command("undo", "kill")
    expected = "copies is 2 on control-1, 1 on control-2, 1 on control-3"
    wait_for(lambda: expected in lab.gangway("status").stdout)

    lab.command("strike", "kill", careful)
    wait_for(lambda: status()["coordinator"] != careful)
    lab.drain("r01")
    assert [len(vm["image_hosts"]) for vm in lab.vms().values()] == [2, 2]
