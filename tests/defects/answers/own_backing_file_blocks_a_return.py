"""A domain leaves with an external snapshot, which is then merged. Its former host refuses it,
because the backing file that it left there now has the path of its disk.

Control: that file is removed first.
"""

# Open: nothing tells such a file from a template, which another host must not be able to replace.
# Breaks: L2
# Slow: it is a known refusal, and loses nothing.

import subprocess
import sys

from harness import wait_for
from local_files import DESTINATION, IMAGES, SOURCE, drive
from small import drain, run, var_lib
from virt import move_files


def case(lab, fleet):
    def tool(host, *command):
        subprocess.run([lab.layout.host(host).enter, *command], check=True)

    for host in SOURCE, DESTINATION:
        (var_lib(lab, host) / "libvirt/images").mkdir(parents=True, exist_ok=True)
    tool(SOURCE, "qemu-img", "create", "-q", IMAGES / "db.raw", "8M")
    fleet.start(SOURCE, "db", devices=drive("db.raw"))
    tool(SOURCE, *"virsh snapshot-create-as db backup --disk-only --no-metadata".split())
    fleet.wait_until_listed({"db": SOURCE})
    assert drain(lab, "r01")[0] == 0
    wait_for(lambda: not move_files(lab))
    tool(DESTINATION, *"virsh blockcommit db vda --active --pivot".split())
    if "control" in sys.argv[1:]:
        tool(SOURCE, "rm", IMAGES / "db.raw")
    lab.gangway("uncordon", "r01")
    status, said = drain(lab, "r02")
    return status != 0, f"the return exited with {status}: {said}"


run(case, hosts=(1, 1))
