"""A disk on shared storage has a local base image. The destination has another file of that name,
such as a later download. The drain moves the domain, and the unwritten parts of its disk change
under the running guest.
"""

# Open: expected to fail until this defect is fixed.

from domains import disk
from small import A, drain, image, on, reconfigure, run, var_lib

BASE = "/var/lib/libvirt/images/debian.img"


def case(lab, fleet):
    reconfigure(
        lab,
        list(fleet.uris),
        lambda config: config["guests"]["allow"].append("/var/lib/libvirt/images"),
    )
    for host in fleet.uris:
        image(
            var_lib(lab, host) / "libvirt/images/debian.img",
            b"release.of.may.." if host == A else b"release.of.june.",
            (1 if host == A else 2) << 20,
        )
    overlay = lab.layout.guests / "web.qcow2"
    on(lab, A, "qemu-img", "create", "-f", "qcow2", "-b", BASE, "-F", "raw", overlay)
    fleet.start(A, "web", devices=disk(overlay).replace("raw", "qcow2"))
    fleet.wait_until_listed({"web": A})
    read = lambda host: on(lab, host, "qemu-io", "-rU", "-c", "read -v 0 16", overlay).split("\n")[
        0
    ][-16:]
    before = read(A)
    print("drain:", drain(lab, "r01"))
    host = fleet.running()["web"]
    print(f"its disk began with {before!r}; on {host} it begins with {read(host)!r}")
    return (
        read(host) != before,
        f"the domain runs on {host}, where its disk begins with {read(host)!r}",
    )


run(case)
