"""A control host's new certificate was saved with a byte order mark. Both its daemons log that they have
loaded it. But etcd reads the same file for each handshake, and cannot. So it refuses every new connection,
and the next restart of a daemon ends all commands. With the argument `key`, the key has the mark. With
`half`, only the certificate is copied: the supervisor logs that it keeps the old files, but etcd does not.
Control: both files are as Gangway wrote them."""


import sys

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")

    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    marked = None if IS_CONTROL else {"key": "c1.key", "half": None}.get(sys.argv[-1], "c1.pem")
    for file in ["c1.pem"] if "half" in sys.argv else ["c1.pem", "c1.key"]:
        mark = b"\xef\xbb\xbf" * (file == marked)
        (site.folder / "c1" / file).write_bytes(mark + (site.pki / file).read_bytes())
    assert within(20, lambda: "/c1." in site.log("c1-store"))
    say(site.log("c1-store")[-300:])

    if within(10, lambda: call(site.https(site.pki, "c1", "c1", 7379), "GET /version")[0] == 200):
        return "the store takes connections"
    raise Bug("etcd now refuses its own control host")


run(case)
