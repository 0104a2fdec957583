"""An instance's image has hw_qemu_guest_agent=yes. No fault.

Control: the image lacks that property.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, gangway, launch, main, need, say, within
from nova_lab import instances
from nova_lab.api import Api, GLANCE


def case(site, has_trigger):
    api = Api(site)
    usual = api.get(GLANCE, f"/v2/images/{instances._IMAGE}")
    kept = "name", "disk_format", "container_format", "kernel_id", "ramdisk_id", "os_command_line"
    fields = {key: usual[key] for key in kept}
    image = api.post(
        GLANCE, "/v2/images", fields | {"hw_qemu_guest_agent": "yes" if has_trigger else "no"}
    )
    api.upload(GLANCE, image["file"], bytes(2**20))
    server = launch(site, "r01-h02", is_movable=False, imageRef=image["id"])
    need("it in Gangway's list", lambda: server.domain in gangway(site, "vm", "list")[1])
    words = "drain", "r01-h02", "--max-pause", "5s"
    if not within(20, lambda: gangway(site, *words, "--dry-run")[0] == 0, rest=2):
        say("The dry run refuses it:", gangway(site, *words, "--dry-run")[1])
        return None
    doctor, entries = gangway(site, "doctor", "r01-h02"), gangway(site, "doctor", "--allow")
    say("doctor:", doctor[0], doctor[1].splitlines()[-1], "doctor --allow:", entries)
    drain = Command(site, *words)
    drain.end(330)
    if server.state()[2] == "r01-h02":
        cause = [line.strip() for line in drain.text().splitlines() if "stays on" in line]
        return f"the dry run would move it, but {len(server.history())} migrations have failed: {cause}"


main(case)
