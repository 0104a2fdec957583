"""A suspended domain with a disk has moved once. The dry run and the doctor say that its rack can
be drained. The drain refuses it at once.
"""

# Open: expected to fail until this defect is fixed.

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from common import attempt
from harness import Lab


def main():
    from domains import Fleet, disk

    lab = Lab(
        Path(
            tempfile.mkdtemp(
                prefix="gangway-defect-", dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
            )
        )
    )
    try:
        fleet = Fleet(lab, hosts=(2, 2))
        image = lab.layout.guests / "disk"
        image.write_bytes(bytes(1 << 16))
        fleet.start("r01-h01", "web", devices=disk(image)).suspend()
        fleet.wait_until_listed({"web": "r01-h01"})
        fleet.drain("r01")
        lab.gangway("uncordon", "r01")
        time.sleep(12)  # the host looks at each domain every 5 s
        dry, said = attempt(lab, "drain", "r02", "--dry-run", "--max-pause", "60s")
        print("dry run:", dry, said.strip().splitlines()[-3:])
        doctor, said = attempt(lab, "doctor", "r02", "--max-pause", "60s")
        print("doctor:", doctor, said.strip().splitlines()[-1:])
        real, said = attempt(lab, "drain", "r02", "--max-pause", "60s")
        print("drain:", real, [line for line in said.splitlines() if "web" in line][-1:])
        assert dry in (0, 3) and real in (0, 3)
        if dry == real:
            print("OK: the dry run foretold the outcome")
            return 0
        print(
            "DEFECT: the dry run exits with 0, and the drain refuses the domain for a state that it had all along"
        )
        return 1
    finally:
        lab.down()
        shutil.rmtree(lab.folder, ignore_errors=True)


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
