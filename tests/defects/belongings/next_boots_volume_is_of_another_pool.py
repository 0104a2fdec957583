"""A running domain has a read-only volume for its next boot. The other host's pool of that name is
another directory, whose volume has other content. The drain exits with 0, and the domain then boots
from the wrong disk. No fault is needed. The same domain is refused if it is shut off.

`NextBoot` turns the volume into the source's path, and the destination looks at that path and not
into its own pool. With `control` the two volumes are true copies.
"""

from rounds_lab import CONTROL

from next_boot_lab import boot_sector, boots_from_another_disk
from small import A, B, image, run

DISK = """<disk type='volume'><driver name='qemu' type='raw'/><readonly/>
    <source pool='media' volume='system.img'/><target dev='vda' bus='virtio'/></disk>"""


def case(lab, fleet):
    for host in A, B:
        folder = lab.layout.guests / f"media-of-{host}"
        image(folder / "system.img", boot_sector(A if CONTROL else host))
        fleet.connection(host).storagePoolCreateXML(
            f"<pool type='dir'><name>media</name><target><path>{folder}</path></target></pool>"
        )
    return boots_from_another_disk(lab, fleet, DISK)


run(case, hosts=(1, 1))
