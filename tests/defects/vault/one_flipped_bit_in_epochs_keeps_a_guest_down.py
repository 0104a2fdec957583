"""A host loses power, and one bit flips in its file `epochs`. With the argument `control`, none
does.
"""

import subprocess
import sys
from pathlib import Path

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from storage_lab import flip, main, tail, within

GUEST, HOST = "web-0001", "r01-h01"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        file = Path(lab.hosts()[HOST]["data_dir"], "epochs")
        wait_for(lambda: file.exists() and GUEST in file.read_text(errors="replace"))
        subprocess.run(["sync", "--file-system", file.parent], check=True)
        lab.gangway("cordon", "r02")  # so that the guest waits for its own host
        lab.command("strike", "power-loss", HOST)
        if "control" not in sys.argv:
            before = file.read_bytes()
            flip(file, before.index(b"\n", before.index(GUEST.encode())) - 1, 4)
            print(before, "->", file.read_bytes())
        lab.command("undo")
        wait_for(lambda: lab.vms()[GUEST]["epoch"] != 1)
        lab.gangway("uncordon", "r02")
        if within(120, lambda: len(lab.log(GUEST)) > 1):
            return False, "the guest was started again"
        print("120 s later the guest is", lab.vms()[GUEST]["state"], "on", lab.vms()[GUEST]["host"])
        tail(lab.hosts()[HOST]["log"], 1, "epoch")
        print(attempt(lab, "vm", "reboot", GUEST, timeout=5))
        return True, "the guest runs nowhere, though three hosts are up and have room"


main(case)
