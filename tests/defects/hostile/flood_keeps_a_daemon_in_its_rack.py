"""A daemon passes its `daemon_memory` by its own needs while another host floods it. It stays in
its rack, though it hangs up on its neighbours. With the argument `control`, there is no flood.
"""

import contextlib
import re
import struct
import sys
import threading
import time

from common import lab_up, make_hashes_dense
from harness import scenario, vms, wait_for
from peer import Peer


def flood(lab, victim):
    while "control" not in sys.argv:
        with contextlib.suppress(Exception), Peer(lab, "r01-h01", victim).socket as hostile:
            message = struct.pack("<II", 0, 8 << 20) + bytes(7 << 20)
            hostile.sendall(struct.pack("<I", len(message)) + message)
        time.sleep(0.1)


def main():
    big = vms("big", count=1, rack="r02", memory="8GiB", zero=1.0, pools={}, dirty="0MB/s")
    with lab_up(scenario(big, hosts=(1, 2), host_memory="9GiB"), "--loopback") as lab:
        victim = lab.vms()["big-0001"]["host"]
        files = lab.layout.host(victim)
        least = 'memory = "64MiB"\ndaemon_memory = "82MiB"'  # its guest's hashes need more
        files.config.write_text(re.sub("(?m)^memory = .*", least, files.config.read_text()))
        lab.command("strike", "kill", victim)
        make_hashes_dense(lab, "big-0001")
        threading.Thread(target=flood, args=[lab, victim], daemon=True).start()
        lab.command("undo")
        wait_for(lambda: "over its daemon_memory" in files.log.read_text())
        time.sleep(15)
        stays = "staying out of the rack" not in files.log.read_text()
    print("DEFECT: it stays in its rack" if stays else "OK: it has left its rack")
    return int(stays)


try:
    status = main()
except Exception as error:
    print(f"could not set the case up: {error!r}")
    status = 2
sys.exit(status)
