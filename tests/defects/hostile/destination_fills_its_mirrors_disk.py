"""A drain has sent a host one guest of 2 MiB. While that drain is open, the host puts frames into its
mirror's vault, which must keep some of its disk. With `control`, it puts only ten.
"""

import os
import shutil
import sys

from common import lab_up
from harness import paused_in_a_drain, scenario, vms, wait_for
from hostile import judge
from peer import Peer, Refusal
from test_hostile_peers import STILL, frames_of

MIB = 1 << 20
ROOM = 200 * MIB


def main():
    document = scenario(
        vms(count=1, memory="2MiB", **STILL), vms("slow", count=1, **STILL), hosts=(1, 2)
    )
    with lab_up(document) as lab, paused_in_a_drain(lab, "slow-0001"):
        wait_for(lambda: len(lab.vms()["web-0001"]["image_hosts"]) == 2)
        writer = lab.vms()["web-0001"]["host"]
        ledger = Peer(lab, writer, "control-1")
        records = ledger.call("ListAssignments", "HostAssignments")[0].guests
        (image,) = [each.image for each in records if each.definition.name == "web-0001"]
        (mirror,) = set(image.hosts) - {writer}
        disk = lab.layout.host(mirror).data_dir
        assert os.path.ismount(disk), "the lab has given that host no disk of its own"
        with open(disk / "other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - ROOM)
        frame = max(frames_of(lab, mirror, image).values(), key=len)
        peer, blocks = Peer(lab, writer, mirror), len(frame) >> 12
        log = {"gang": image.gang, "log": image.log}
        try:
            for i in range(10 if "control" in sys.argv else ROOM * 9 // 10 // len(frame)):
                extent = (1 << 20) + i * blocks << 24 | blocks << 8
                peer.call("PutFrame", payload=frame, extent=extent, **log)
            peer.call("SyncLog", **log)
        except Refusal as refusal:
            print(refusal)
        free = shutil.disk_usage(disk).free
        (disk / "other-files").unlink()
    return free < ROOM // 4, f"{free // MIB} MiB of {ROOM // MIB} are left"


judge(main)
