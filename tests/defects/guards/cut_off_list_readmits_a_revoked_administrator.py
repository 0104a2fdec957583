"""A revoked.pem whose second list is cut off is loaded without a warning, and readmits its names.

`scp` leaves such a file if it is interrupted, or if the disk is full. The reader takes any error
after the first list for the end of the file. With `control`, the file is cut in its first list, and
the daemon keeps what it had.
"""


from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within


def case(site):
    old, new = site.pki, site.folder / "pki-new"
    for pki, name in (old, "ada"), (new, "fired"):
        site.certs("init", pki)
        site.certs("issue", pki, "--role", "admin", name)
    site.certs("issue", old, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    both = lambda file: (old / file).read_text() + (new / file).read_text()
    is_admitted = lambda: call(site.https(new, "fired", "c1"), "GET /healthz")[0] == 200
    site.put_everywhere("ca.pem", both("ca.pem"))
    assert within(30, is_admitted)
    site.certs("revoke", new, "fired")
    site.put_everywhere("revoked.pem", both("revoked.pem"))
    assert within(30, lambda: not is_admitted())

    site.put_everywhere("revoked.pem", both("revoked.pem")[: 100 if IS_CONTROL else -100])
    is_back = within(5, is_admitted)
    say(site.log("c1").splitlines()[-1])
    if is_back:
        raise Bug("the revoked administrator is admitted again")
    return "the name stays revoked"


run(case)
