"""While a host's daemon is down, `virsh blockcopy --pivot` gives a domain another file. The host then loses power, and the domain
waits for it, since it "ran on without reporting". It returns with a system disk that has no definition and no notes, as after a new
installation. It knows no more than any other host, so it must not boot the store's definition unasked.
With `control` it returns with its disk as it was."""

# Breaks: B2 B4 H4

from disk_jobs import publish_label
from reinstall import reinstall_after_a_change
from small import A, run


def start(lab, fleet, devices):
    fleet.start(A, "db", devices=devices)
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    return A


run(lambda lab, fleet: reinstall_after_a_change(lab, fleet, start), hosts=(2, 2))
