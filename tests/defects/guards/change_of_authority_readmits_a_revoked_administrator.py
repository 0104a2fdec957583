"""While the authority is being replaced, revoking one name readmits those that were revoked before.

Step 1 of "Replacing the authority" leaves two lists in every revoked.pem. `certs revoke` writes a
file with its own authority's list alone, and says to copy that to every host, as the manual does.
That takes the other authority's revocations away, while ca.pem still trusts it.
With `control`, both names are of the old authority.
"""


from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within


def case(site):
    old, new = site.pki, site.folder / "pki-new"
    may_read = lambda pki, name: call(site.https(pki, name, "c1"), "GET /v1/vms")[0] == 200

    def revoke(pki, name):
        say(site.certs("revoke", pki, name))
        site.put_everywhere("revoked.pem", (pki / "revoked.pem").read_text())
        assert within(30, lambda: not may_read(pki, name))

    site.certs("init", old)
    site.certs("issue", old, "--role", "admin", "ada", "fired")
    site.certs("issue", old, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    assert may_read(old, "fired")
    revoke(old, "fired")

    site.certs("init", new)
    for file in "ca.pem", "revoked.pem":
        site.put_everywhere(file, (old / file).read_text() + (new / file).read_text())
    second = old if IS_CONTROL else new
    site.certs("issue", second, "--role", "viewer", "vera")
    assert within(30, lambda: may_read(second, "vera"))
    assert not may_read(old, "fired")
    revoke(second, "vera")

    if not within(3, lambda: may_read(old, "fired")):
        return "both names stay revoked"
    status, _ = call(site.https(old, "fired", "c1"), "PUT /v1/groups/db", {"max_moving": 1})
    site.show("events")
    raise Bug(f"the revoked administrator is admitted again, and a change of theirs gets {status}")


run(case)
