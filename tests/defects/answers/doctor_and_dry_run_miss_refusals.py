"""One domain has suspended itself to RAM, and one has arrived suspended. `gangway doctor` and the
dry run both pass. The drain then refuses both.
"""

# Open: expected to fail until this defect is fixed.

import time

import libvirt
from common import attempt
from domains import disk
from harness import wait_for
from small import A, B, SLEEP, drain, image, obedient_disk, run, tell


def case(lab, fleet):
    fleet.start(B, "arrived", devices=disk(image(lab.layout.guests / "arrived"))).suspend()
    fleet.wait_until_listed({"arrived": B})
    assert drain(lab, "r02")[0] == 0
    lab.gangway("uncordon", "r02")
    file = obedient_disk(lab.layout.guests / "asleep")
    domain = fleet.start(A, "asleep", devices=disk(file))
    tell(file, SLEEP)
    wait_for(
        lambda: domain.state()[0] == libvirt.VIR_DOMAIN_PMSUSPENDED and len(fleet.running()) == 2
    )
    time.sleep(7)
    doctor, dry_run = attempt(lab, "doctor", "r01")[0], drain(lab, "r01", "--dry-run")[0]
    status, said = drain(lab, "r01")
    print(
        f"exit status of doctor: {doctor}; of the dry run: {dry_run}; of the drain: {status}\n{said}"
    )
    return (
        status != 0 and 0 in (doctor, dry_run),
        f"doctor {doctor}, dry run {dry_run}, drain {status}",
    )


run(case, hosts=(2, 2))
