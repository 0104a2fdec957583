"""Only one host has the trait that a flavor needs. Another instance's image needs it too, which only
Nova's scheduler knows. Both must get there, and the first without a refusal.

Control: all hosts have the trait.
"""

# Slow: it starts a cloud of its own.

from nova_case import GLANCE, gangway, instances, launch, main, say
from nova_lab.api import NOVA, PLACEMENT, Api

TRAIT = "CUSTOM_RARE"


def case(site, has_trigger):
    api, fitting = Api(site), ("r01-h01", "r02-h02")
    api.put(PLACEMENT, f"/traits/{TRAIT}", None)
    for each in api.get(PLACEMENT, "/resource_providers")["resource_providers"]:
        if each["name"] in fitting or not has_trigger:
            path = f"/resource_providers/{each['uuid']}/traits"
            has = api.get(PLACEMENT, path)
            api.put(PLACEMENT, path, has | {"traits": [*has["traits"], TRAIT]})
    needs = {f"trait:{TRAIT}": "required"}
    flavor = api.create(NOVA, "/flavors", name="rare", vcpus=1, ram=192, disk=1)["id"]
    api.post(NOVA, f"/flavors/{flavor}/os-extra_specs", {"extra_specs": needs})
    plain = api.get(GLANCE, f"/v2/images/{instances._IMAGE}")
    kept = "name disk_format container_format kernel_id ramdisk_id os_command_line".split()
    image = api.post(GLANCE, "/v2/images", {key: plain[key] for key in kept} | needs)
    api.upload(GLANCE, image["file"], bytes(2**20))
    both = launch(site, "r01-h01", flavorRef=flavor), launch(site, "r01-h01", imageRef=image["id"])
    status, text = gangway(site, "drain", "r01-h01", "--max-pause", "5s")
    gangway(site, "uncordon", "r01-h01")
    histories = [each.history() for each in both]
    say(histories)
    are_there = not has_trigger or all(each.runs_on() == ["r02-h02"] for each in both)
    if status or not are_there or len(histories[0]) != 1:
        return f"{histories}: {text}"


main(case)
