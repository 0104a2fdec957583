"""A guest that does not move writes a qcow2 header to its own raw disk, with the backing file "db.img".
The destination of the domain `db` then loses power in its move. `db` has had no snapshot. It must start on
its own disk, also if Gangway's advice is followed. With `control`, the guest writes other bytes."""

# Slow: it takes a minute.


from guards_lab import (
    IS_CONTROL,
    disks_of_a_guest,
    empty_qcow2,
    first_sector_seen_by,
    lose_the_destination,
    run_with_unprivileged_qemu,
)
from pathlib import Path

import re

from common import attempt
from small import A
from test_domain_arrivals import start
from test_domain_settling import advice_in
from test_domain_unsettled import start_when_settled


def case(lab, fleet):
    writes = b"its own data" if IS_CONTROL else empty_qcow2(lab, "db.img", "raw")
    guest = fleet.start(A, "guest", devices=disks_of_a_guest(lab, "guest", writes))
    first_sector_seen_by(guest)
    guest.destroy()
    first_sector_seen_by(start(lab, fleet, "db", devices=disks_of_a_guest(lab, "db", b"db's data")))

    if note := lose_the_destination(lab, fleet, "db"):
        print("db cannot be started, and vm list says:", note)
        status, said = attempt(lab, *advice_in(note))
        print(f"that command exited with {status}: {said.strip()}")
        if status != 0:
            return True, "another guest's bytes keep db down, and the advised command fails"
    file = re.findall("<source file='(.*?)'", start_when_settled(fleet.domain(A, "db")).XMLDesc())[
        1
    ]
    return not file.endswith("/db.img"), f"db now writes to {Path(file).name}"


run_with_unprivileged_qemu(case, hosts=(1, 1), ownership=True)
