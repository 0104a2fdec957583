"""Each kind of connection is held open, by certificates that no member of the store has used. They
expire, or are revoked, and the connections must end. With `control` they stay valid, and so must
the connections.
"""

from held_connections import OF_DAEMONS, expect_end, expect_service, hold, hold_until_expiry
from held_connections import revoke, set_up
from loopback_site import run
from restore_lab import IS_CONTROL, Bug, within


def case(site):
    own = set_up(site, ["c1"])
    holders = own.new_holders()
    held = within(60, lambda: hold(site, holders))
    assert held
    if IS_CONTROL:
        if within(10, lambda: not all(each.is_open() for each in held.values())):
            raise Bug("a valid certificate has lost its connection")
        return "the connections stay"
    revoke(site, own, *holders.values())
    expect_end(held, "the revocation")

    held, expiry = hold_until_expiry(site, lambda life: own.new_holders(life=life), OF_DAEMONS)
    expect_end(held, "the expiry", expiry)
    expect_service(site)
    return "every connection has ended"


run(case)
