"""QEMU cannot migrate a domain with a VMDK image. The dry run passes it, and the drain tries it again and
again. With `control` the image is qcow2.
"""

import subprocess

from rounds_lab import CONTROL

from common import attempt
from domains import disk
from small import A, drain, run

FORMAT = "qcow2" if CONTROL else "vmdk"


def case(lab, fleet):
    file = lab.layout.guests / "web.img"
    subprocess.run(["qemu-img", "create", "-qf", FORMAT, file, "1M"], check=True)
    fleet.start(A, "web", devices=disk(file).replace("'raw'", f"'{FORMAT}'"))
    fleet.wait_until_listed({"web": A})
    answers = attempt(lab, "drain", "r01", "--dry-run"), drain(lab, "r01")
    is_right = lambda status, said: status == 0 if CONTROL else status != 0 and "qcow2" in said
    return not all(is_right(*answer) for answer in answers), f"they said {answers}"


run(case, hosts=(1, 1))
