"""A control certificate that no member of the store has used expires. Its open connections to etcd
last for up to an hour, since nobody knows its date. With `control` it is revoked too.
"""

# Open: etcd does not say whose connections it has.
# Breaks: I5

from held_connections import OF_ETCD, expect_end, hold_until_expiry, revoke, set_up
from loopback_site import run
from restore_lab import IS_CONTROL


def case(site):
    own = set_up(site, ["c1"])
    certify = lambda life: {"control": own.certify("spare", "control", life=life)}
    held, expiry = hold_until_expiry(site, certify, OF_ETCD)
    if IS_CONTROL:
        revoke(site, own, "spare")
    expect_end(held, "the expiry", expiry)
    return "its connections have ended"


run(case)
