"""A guest writes a qcow2 header to its own raw disk, with the backing file "db.img". Its destination
then loses power in its move. Whatever Gangway advises, the guest must not get the disk of the domain `db`.
With `control`, the guest writes other bytes."""

# Slow: it takes a minute.


from guards_lab import (
    IS_CONTROL,
    disks_of_a_guest,
    empty_qcow2,
    first_sector_seen_by,
    lose_the_destination,
    run_with_unprivileged_qemu,
)

from common import attempt
from disk_jobs import disk_xml
from domains import xml
from small import A, image
from test_domain_arrivals import start
from test_domain_settling import advice_in
from test_domain_unsettled import start_when_settled

SECRET = b"the data of another tenant"


def case(lab, fleet):
    writes = b"its own data" if IS_CONTROL else empty_qcow2(lab, "db.img", "raw")
    first_sector_seen_by(start(lab, fleet, "guest", devices=disks_of_a_guest(lab, "guest", writes)))
    assert (lab.layout.guests / "guest.img").read_bytes().startswith(writes)
    fleet.connection(A).defineXML(
        xml("db", devices=disk_xml(image(lab.layout.guests / "db.img", SECRET)))
    )

    if note := lose_the_destination(lab, fleet, "guest"):
        print("vm list says:", note)
        status, said = attempt(lab, *advice_in(note))
        print(f"that command exited with {status}: {said.strip()}")
        if status != 0:
            return False, "the advised command was refused"
    seen = first_sector_seen_by(start_when_settled(fleet.domain(A, "guest")))
    return seen == SECRET, f"after `virsh start`, the guest reads from its disk: {seen[:40]}"


run_with_unprivileged_qemu(case, hosts=(1, 1), ownership=True)
