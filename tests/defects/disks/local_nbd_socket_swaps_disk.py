"""A disk is served by qemu-nbd on its own host, through a Unix socket. The destination has a
server of its own at the same path, with other data. Gangway takes the disk for shared, since
its type is `network`. With the argument `control`, both servers have the same file.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import subprocess
import sys
import time

from disk_jobs import counts, works, writer_image
from harness import wait_for
from small import A, drain, reconfigure, run, var_lib

SOCKET = "/var/lib/nbd.sock"
DISK = f"""<disk type='network'><driver name='qemu' type='raw'/><source protocol='nbd'><host transport='unix' socket='{SOCKET}'/></source>
    <target dev='vda' bus='virtio'/></disk>"""


def case(lab, fleet):
    reconfigure(
        lab,
        list(fleet.uris),
        lambda config: config["guests"]["allow"].extend(
            ["devices/disk[network]", "source/host", SOCKET]
        ),
    )
    with contextlib.ExitStack() as stack:
        files = {
            host: writer_image(lab.folder / f"{A if 'control' in sys.argv else host}.img")
            for host in fleet.uris
        }
        for host, file in files.items():
            options = f"driver=file,filename={file},locking=off"
            server = subprocess.Popen(
                [
                    lab.layout.host(host).enter,
                    "qemu-nbd",
                    "-t",
                    "-e",
                    "4",
                    "-k",
                    SOCKET,
                    "--image-opts",
                    options,
                ]
            )
            stack.callback(server.terminate)
            wait_for((var_lib(lab, host) / "nbd.sock").exists, 20)
        domain = fleet.start(A, "db", devices=DISK)
        fleet.wait_until_listed({"db": A})
        wait_for(lambda: counts(domain)[0] > 100)
        print("drain:", drain(lab, "r01"))
        host = fleet.running()["db"]
        domain = fleet.domain(host, "db")
        assert works(domain)
        time.sleep(1)
        last, wrong, failed = counts(domain)
        print(f"on {host}: writes, wrong reads, errors =", (last, wrong, failed))
        domain.destroy()
    return wrong, f"the guest read {wrong} blocks that lacked what it had written"


run(case)
