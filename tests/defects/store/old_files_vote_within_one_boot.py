"""A member's files are put back from a backup with `cp -a`, over the present ones, without a
reboot.

One other member had fallen behind, and the third is off. With the argument `control`, the
directory is removed first.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms
from storage_lab import drain, main, store_answers, tail, within


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        store, backup = Path(lab.hosts()["control-1"]["data_dir"], "store"), lab.folder / "backup"
        lab.command("strike", "pause", "control-1")
        subprocess.run(["cp", "-a", store, backup], check=True)
        lab.command("undo")
        lab.command("strike", "kill", "control-3")
        drain(lab, "r01")
        print("committed: the guest is on", lab.vms()["web-0001"]["host"])

        lab.command("strike", "kill", "control-1")
        lab.command("strike", "power-loss", "control-2")
        if "control" in sys.argv:
            shutil.rmtree(store)
        subprocess.run(["cp", "-aT", backup, store], check=True)
        lab.command("undo", "kill")
        if not within(25, lambda: store_answers(lab)):
            lab.command("undo")
            assert within(120, lambda: store_answers(lab))
        tail(lab.layout.host("control-1").store_log, 2)
        host = lab.vms()["web-0001"]["host"]
        print("now `gangway vm list` has the guest on", host)
        if host.startswith("r02"):
            return False, "the old member did not vote, and the move is still committed"
        lab.command("undo")
        time.sleep(15)
        print(
            "15 s after control-2 is back:",
            lab.vms()["web-0001"]["host"],
            "; disputes:",
            len(ask(lab, "status")["disputes"]),
        )
        tail(lab.layout.host("control-2").store_log, 1)
        return True, "a member voted with an old disk, and the store has lost a committed move"


main(case)
