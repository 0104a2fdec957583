"""With an authority of your own, the holders of a revoked intermediate keep their roles.

The root's list names the intermediate, and the daemon logs that it has loaded that entry. But it
compares only the serial of a chain's first certificate. So whoever has that intermediate's key can
make new administrators, whom no list can name. With `control`, the holder itself is revoked.
"""


from loopback_site import AUTHORITY, BOTH_ENDS, OwnAuthority, call, run
from restore_lab import Bug, IS_CONTROL, within


def case(site):
    own = OwnAuthority(site.pki)
    own.issue("control-ca", "/CN=Control", "ca", AUTHORITY)
    own.issue("people", "/CN=People", "ca", AUTHORITY)
    address = f"subjectAltName=IP:{site.ip('c1')}"
    own.issue("c1", "/OU=control/CN=c1", "control-ca", BOTH_ENDS, address, chain=["control-ca"])
    own.issue("ada", "/OU=admin/CN=ada", "ca", BOTH_ENDS)
    own.issue("bob", "/OU=admin/CN=bob", "people", BOTH_ENDS, chain=["people"])
    (site.pki / "revoked.pem").write_text(own.list_of("ca"))
    site.start_controls("c1")
    change = lambda: call(site.https(site.pki, "bob", "c1"), "PUT /v1/groups/db", {})[0]
    assert change() == 200

    by_root, by_people = ([], ["bob"]) if IS_CONTROL else (["people"], [])
    lists = own.list_of("ca", *by_root) + own.list_of("people", *by_people)
    site.put_everywhere("revoked.pem", lists)
    assert within(30, lambda: "1 certificates are revoked now" in site.log("c1"))
    if within(10, lambda: change() != 200):
        return "bob is refused"
    raise Bug("bob's issuer is revoked, and on new connections he still changes groups")


run(case)
