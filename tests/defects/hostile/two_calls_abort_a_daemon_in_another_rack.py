"""GetFrame remembers its connection, waits for the ledger, and then paces that connection. If it
has become a lane meanwhile, the lane is paced and its first connection is not. The next
GetFrame on the first connection paces both, and GANGWAY_CHECK(!is_paced()) aborts the daemon.

The caller must share an image with a victim in another rack. Any destination can arrange that,
since a handover may name any hosts as the image's replicas. With --control the lane is joined
before the first GetFrame.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import sys
import time
from pathlib import Path

from common import PAGE, ask, lab_up
from harness import scenario, vms, wait_for
from hostile import judge, types, within
from peer import Listener, Peer, Refusal

TARGET = "r03-h01"


def main():
    guests = vms(count=1, dirty="0kB/s", compress=1.0, zero=0, pools={})
    with lab_up(scenario(guests, hosts=(1, 2, 1)), "--loopback") as lab:
        ask(lab, "drain", "r01", "--to", "r02", "--cap", "8Mbps", "--max-pause", "60s", "--detach")
        me = wait_for(lambda: lab.vms()["web-0001"]["destination"])
        has_frames = lambda file: file.read_bytes().count(b"GWF2") > 1
        log = wait_for(
            lambda: [f for f in lab.layout.host(me).data_dir.rglob("*.log") if has_frames(f)]
        )[0]
        data = log.read_bytes()
        frame = data[
            : next(at for at in range(PAGE, len(data), PAGE) if data[at : at + 4] == b"GWF2")
        ]
        ids = {
            "gang": log.name.split(".")[0],
            "log": int(log.name.split(".")[1], 16),
            "manifest": len(frame) // PAGE << 8,
        }

        ledger = Peer(lab, me, "control-1")
        os.kill(lab.hosts()[me]["pid"], signal.SIGSTOP)  # the host runs its own code from here on
        change = lambda **what: ledger.call("ChangeGuest", "GuestReply", guest="web-0001", **what)[
            0
        ].record
        registered = ledger.call("CheckIn", "Registration")[0]
        move, served = {"id": change(confirm={}).move.id, "boot_id": registered.host.boot_id}, []

        def serve(peer, method, request):
            if method == "GetFrame":
                served.append(peer)
                peer.send("", b"", frame, call=len([each for each in served if each is peer]))
                time.sleep(0.5)  # Listener's own, empty reply must come too late

        listener = Listener(lab, me, serve)
        registered.host.address = listener.address
        ledger.call("RegisterHost", host=registered.host, revision=registered.revision)
        try:
            change(hand_over=move | {"image": ids | {"wanted": [me, TARGET]}})
            change(synced=move)
        except Refusal as refusal:
            return False, f"the ledger refused a replica in another rack: {refusal}"
        if not within(20, lambda: list(lab.layout.host(TARGET).data_dir.rglob("*.log"))):
            return False, f"{TARGET} took no replica from another rack"
        time.sleep(1)

        pid, get = (
            lab.hosts()[TARGET]["pid"],
            types["GetFrame"](extent=ids["manifest"], **ids).SerializeToString(),
        )
        first, lane = Peer(lab, me, TARGET), Peer(lab, me, TARGET)
        first.call("AllowLanes", id=1)
        calls = [("GetFrame", get), ("JoinAsLane", types["JoinAsLane"](id=1).SerializeToString())]
        for method, body in reversed(calls) if "--control" in sys.argv else calls:
            lane.send(method, body)
        lane.answer_pings()
        time.sleep(1)
        first.send("GetFrame", get)
        first.answer_pings()
        time.sleep(2)
        listener.close()
        said = [
            line
            for line in lab.layout.host(TARGET).log.read_text().splitlines()
            if "is_paced" in line
        ]
        print(*said, sep="\n")
        is_dead = (
            not Path(f"/proc/{pid}/cmdline").exists()
            or not Path(f"/proc/{pid}/cmdline").read_bytes()
        )
        return is_dead, f"the daemon of {TARGET} {'has aborted' if is_dead else 'still runs'}"


judge(main)
