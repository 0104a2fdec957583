"""A tenant snapshots an instance that Gangway has moved. No fault.

Control: Nova's own live migration moves it.
"""

# Slow: it starts a cloud of its own.


from nova_case import Command, NoCase, launch, main, need
from gangway_lab import libvirt_host
from nova_lab.api import Api, GLANCE, NOVA, Refusal


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")

    def snapshot():
        image = api.post(NOVA, f"/servers/{server.id}/action", {"createImage": {"name": "backup"}})
        need("the end of the snapshot", lambda: not server.task())
        try:
            return api.get(GLANCE, f"/v2/images/{image['image_id']}")["status"]
        except Refusal:
            return "deleted"

    if (status := snapshot()) != "active":
        raise NoCase(f"even before the move, a snapshot's image is {status}")
    if has_trigger:
        Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s").end()
    else:
        server.migrate("r02-h01")
    need("its arrival", lambda: server.state() == ("ACTIVE", None, "r02-h01"))
    images = [snapshot(), snapshot()]
    if images != ["active", "active"]:
        log = (site.logs / "nova-compute.r02-h01.log").read_text()
        cause = log.partition("unable to execute QEMU command")[2].partition("\n")[0]
        about = libvirt_host.virsh(site.lab.host("r02-h01"), "dominfo", server.domain)
        kept = " ".join(next(line for line in about.splitlines() if "Persistent" in line).split())
        return f"after the move, the images of two snapshots are {images} ({cause.strip()}). {kept}"


main(case)
