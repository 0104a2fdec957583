"""QEMU cannot migrate a domain with a VMDK image. The drain tries it again and again, until it gives up
for lack of progress. With `control` the image is qcow2.
"""

import subprocess

from rounds_lab import CONTROL

from domains import disk
from small import A, drain, run

FORMAT = "qcow2" if CONTROL else "vmdk"


def case(lab, fleet):
    file = lab.layout.guests / "web.img"
    subprocess.run(["qemu-img", "create", "-qf", FORMAT, file, "1M"], check=True)
    fleet.start(A, "web", devices=disk(file).replace("'raw'", f"'{FORMAT}'"))
    fleet.wait_until_listed({"web": A})
    status, said = drain(lab, "r01")
    attempts = fleet.log(A).count("aborted: ")
    is_right = status == 0 if CONTROL else "vmdk format" in said and attempts <= 2
    return not is_right, f"after {attempts} failed attempts: {said}"


run(case, hosts=(1, 1))
