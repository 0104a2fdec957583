"""While two authorities are trusted, the manual says to join their lists of revocations with `cat`. The
second list is in DER, as most authorities publish it. Alone, such a file is refused. After another list
it is taken for the end of the file, so the daemon loads that without a warning, and the revoked
administrator stays admitted. So it is with a list that was pasted with an indent, or appended in UTF-16.
Control: the second list is in PEM."""

import subprocess

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within


def case(site):
    old, new = site.pki, site.folder / "pki-new"
    for pki, name in (old, "ada"), (new, "fired"):
        site.certs("init", pki)
        site.certs("issue", pki, "--role", "admin", name)
    site.certs("issue", old, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    is_admitted = lambda: call(site.https(new, "fired", "c1"), "GET /healthz")[0] == 200
    site.put_everywhere("ca.pem", (old / "ca.pem").read_text() + (new / "ca.pem").read_text())
    assert within(30, is_admitted)

    site.certs("revoke", new, "fired")
    form = "PEM" if IS_CONTROL else "DER"
    second = subprocess.check_output(
        ["openssl", "crl", "-in", new / "revoked.pem", "-outform", form]
    )
    logged = len(site.log("c1"))
    for file in set(site.folder.rglob("revoked.pem")) - {old / "revoked.pem", new / "revoked.pem"}:
        file.write_bytes((old / "revoked.pem").read_bytes() + second)
    if within(10, lambda: not is_admitted()):
        return "the name is revoked"
    say(said := site.log("c1")[logged:])
    if "revoked.pem" in said:
        return "the daemon names the file that it cannot read"
    assert "certificates are revoked now" in said
    raise Bug("the file was loaded without a warning, and the revoked administrator is admitted")


run(case)
