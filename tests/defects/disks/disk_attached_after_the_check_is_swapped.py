"""A local disk is plugged in while the before_move hook runs, that is, after the move's only check
of its storage. Both hosts allow the directory, and each has its own file of that name. The move
goes ahead with libvirt's UNSAFE flag, and the running guest's disk is silently another.
"""

# Open: expected to fail until this defect is fixed.

import time

import libvirt
from domains import disk
from harness import wait_for
from small import A, CONFIG, end_of, image, reconfigure, run, start_drain, var_lib

PATH = "/var/lib/libvirt/images/scratch.img"


def case(lab, fleet):
    gate = f"touch {lab.folder}/at-gate; until [ -e {lab.folder}/open ]; do sleep 0.05; done"

    def change(config):
        config["guests"]["allow"].append("/var/lib/libvirt/images")
        config["hooks"] = {"before_move": ["sh", "-c", gate], "timeout": "45s"}

    reconfigure(lab, list(fleet.uris), change)
    for host in fleet.uris:
        image(var_lib(lab, host) / "libvirt/images/scratch.img", f"data of {host}".encode())
        image(var_lib(lab, host) / "libvirt/images/control.img", f"data of {host}".encode())
    domain = fleet.start(A, "db")
    fleet.start(A, "control", devices=disk(PATH.replace("scratch", "control")))
    fleet.wait_until_listed({"db": A, "control": A})

    process = start_drain(lab, "r01")
    wait_for((lab.folder / "at-gate").exists)
    domain.attachDeviceFlags(disk(PATH), libvirt.VIR_DOMAIN_AFFECT_LIVE | CONFIG)
    read = lambda host: fleet.domain(host, "db").blockPeek("vda", 0, 16).rstrip(b"\0").decode()
    before = read(A)
    time.sleep(3)  # the ledger has the new disk by now
    (lab.folder / "open").touch()
    print("drain:", end_of(lab, process))
    now = fleet.running()
    print("the same disk, plugged in before the drain, kept its domain on", now["control"])
    print(f"db's disk held {before!r}; on {now['db']} it holds {read(now['db'])!r}")
    return read(now["db"]) != before, f"the running guest's disk holds {read(now['db'])!r}"


run(case)
