"""With an etcd of your own, a revoked control host goes on reading and writing the store, over a
connection that it has kept open. With `control`, that etcd is restarted, as the manual says.
"""

# Open: etcd checks a certificate only as it accepts a connection, and Gangway cannot restart yours.
# Breaks: I5
# Slow: it gives the revocation 30 s.

import base64

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, within

CONTROLS = "c1", "c2", "c3"


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    holders = (f"{name}={site.ip(name)}" for name in (*CONTROLS, "etcd"))
    site.certs("issue", site.pki, "--role", "control", *holders)
    site.start_own_etcd("etcd")
    for name in CONTROLS:
        site.configure_control(name, ["etcd"], external=True)
        site.start_daemon(name)
    site.connect(*CONTROLS)
    connect = lambda name: site.https(site.pki, name, "etcd", 7379)
    key = lambda name: {"key": base64.b64encode(name).decode()}
    reads = lambda at: b'"kvs"' in call(at, "POST /v3/kv/range", key(b"/gangway/history"))[1]
    writes = lambda at: call(at, "POST /v3/kv/put", key(b"/probe"))[0] == 200
    kept = connect("c3")
    assert reads(kept) and writes(kept)

    site.certs("revoke", site.pki, "c3")
    site.put_everywhere("revoked.pem", (site.pki / "revoked.pem").read_text())
    assert within(30, lambda: not reads(connect("c3")))
    if IS_CONTROL:
        site.stop("etcd")
        site.start_own_etcd("etcd")
        assert within(30, lambda: reads(connect("c1")))
    if within(30, lambda: not reads(kept) and not writes(kept)):
        return "the revoked host has lost its access"
    raise Bug(f"30 s after its revocation, c3 reads: {reads(kept)}, and writes: {writes(kept)}")


run(case)
