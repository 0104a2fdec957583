"""With an etcd of your own, a revoked control host goes on using the store, and `status` exits with 0.

etcd checks a certificate only as it accepts a connection. `status` and `doctor` look for revoked
members of the store, and here a control host is none. The manual does not say to restart that etcd.
With `control`, the store is the built-in one.
"""


import base64

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, within

CONTROLS = "c1", "c2", "c3"


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    holders = (f"{name}={site.ip(name)}" for name in (*CONTROLS, "etcd"))
    site.certs("issue", site.pki, "--role", "control", *holders)
    if IS_CONTROL:
        site.start_controls(*CONTROLS)
    else:
        site.start_own_etcd("etcd")
        for name in CONTROLS:
            site.configure_control(name, ["etcd"], external=True)
            site.start_daemon(name)
        site.connect(*CONTROLS)
    assert within(60, lambda: call(site.https(site.pki, "ada", "c3"), "GET /readyz")[0] == 200)
    connect = lambda: site.https(site.pki, "c3", "c1" if IS_CONTROL else "etcd", 7379)
    key = {"key": base64.b64encode(b"/gangway/settings/c3").decode()}
    reads = lambda connection: b'"kvs"' in call(connection, "POST /v3/kv/range", key)[1]
    kept = connect()
    assert within(30, lambda: reads(kept))

    site.certs("revoke", site.pki, "c3")
    site.put_everywhere("revoked.pem", (site.pki / "revoked.pem").read_text())
    assert within(30, lambda: not reads(connect()))
    if within(25, lambda: "NOT REMOVED" in site.gangway("status").stdout or not reads(kept)):
        return "the revoked host is reported, or has lost its access"
    assert site.show("status").returncode == 0
    raise Bug("c3 is revoked and still reads the store, and `status` says nothing")


run(case)
