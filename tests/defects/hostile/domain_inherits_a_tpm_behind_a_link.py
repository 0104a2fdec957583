"""A host's directory of TPMs is a link to another local disk. A domain that is drained there with
the UUID of one that has left must not find that one's state.
"""

import shutil
import sys
import traceback

from common import new_folder
from domains import Fleet
from harness import Lab

HOSTILE, VICTIM = "r01-h01", "r02-h01"


def case(lab):
    fleet = Fleet(lab)
    fleet.configure(["r02-h02"], "guests", libvirt_uri="")
    uuid = fleet.start(HOSTILE, "heir").UUIDString()
    left = lab.folder / "tpms" / uuid
    left.mkdir(parents=True)
    own = lab.layout.host(VICTIM).libvirt / "lib/libvirt/swtpm"
    shutil.rmtree(own, ignore_errors=True)
    own.symlink_to(left.parent)
    fleet.wait_until_listed({"heir": HOSTILE})
    fleet.drain("r01")
    print("DEFECT: libvirt would give it that state" if left.exists() else "OK: it was set aside")
    return int(left.exists())


def main():
    lab = Lab(new_folder())
    try:
        return case(lab)
    finally:
        lab.down()


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
