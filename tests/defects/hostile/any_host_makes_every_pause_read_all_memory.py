"""A host that has never moved a guest reports a broken promise, about a guest that does not exist.
Every later pause in the cluster then reads all memory.
"""

import contextlib
import subprocess
import sys
import time
import traceback

from common import lab_up
from harness import BIN, scenario, vms
from peer import Peer, Refusal


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 2)), "--loopback") as lab:
        checked = {"id": 7, "stats": {"pause": {"pages_wrongly_unread": 1}}}
        ledger = Peer(lab, "r02-h01", "control-1")
        with contextlib.suppress(Refusal):
            ledger.call("ChangeGuest", "GuestReply", guest="nobody", checked=checked)
        time.sleep(2)  # the coordinator reads a cache
        status = [BIN / "gangway", "--config", lab.layout.client_config, "status"]
        is_believed = b"BROKEN PROMISE" in subprocess.run(status, capture_output=True).stdout
    print("DEFECT: it is believed" if is_believed else "OK: it is not believed")
    return int(is_believed)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
