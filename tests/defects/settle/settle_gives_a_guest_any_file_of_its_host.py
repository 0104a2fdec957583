"""A tenant has two guests with raw disks. `one` writes a qcow2 header that names a file which only the
host's root may read. `two` writes a header that names one.img, and is shut off. The destination of `one`
then loses power in its move. Whatever Gangway advises, `one` must not get that file.
With `control`, the guests write other bytes."""

# Slow: it takes a minute.


from guards_lab import (
    IS_CONTROL,
    as_qemu,
    disks_of_a_guest,
    empty_qcow2,
    first_sector_seen_by,
    lose_the_destination,
    on,
    run_with_unprivileged_qemu,
)

from common import attempt
from small import A
from test_domain_arrivals import start
from test_domain_settling import advice_in
from test_domain_unsettled import start_when_settled

ROOTS = "/var/lib/only-roots"  # in the lab's own /var/lib
SECRET = b"only root may read this"


def case(lab, fleet):
    on(lab, A, ROOTS).touch(0o600)
    on(lab, A, ROOTS).write_bytes(SECRET)
    assert as_qemu(lab, A, "test", "-r", ROOTS) != 0
    writes = b"its own data" if IS_CONTROL else empty_qcow2(lab, "one.img", "qcow2")
    two = fleet.start(A, "two", devices=disks_of_a_guest(lab, "two", writes))
    first_sector_seen_by(two)
    two.destroy()
    writes = b"its own data" if IS_CONTROL else empty_qcow2(lab, ROOTS, "raw")
    first_sector_seen_by(start(lab, fleet, "one", devices=disks_of_a_guest(lab, "one", writes)))

    if note := lose_the_destination(lab, fleet, "one"):
        print("vm list says:", note)
        status, said = attempt(lab, *advice_in(note))
        print(f"that command exited with {status}: {said.strip()}")
        if status != 0:
            return False, "the advised command was refused"
    seen = first_sector_seen_by(start_when_settled(fleet.domain(A, "one")))
    return seen == SECRET, f"after `virsh start`, the guest reads from its disk: {seen[:40]}"


run_with_unprivileged_qemu(case, hosts=(1, 1), ownership=True)
