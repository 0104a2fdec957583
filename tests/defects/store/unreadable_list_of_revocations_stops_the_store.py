"""An empty revoked.pem stops the store, although both daemons log that they keep the earlier list.

A failed `scp` leaves such a file. etcd reads it through a link at each new connection, and refuses
them all. Nothing shows until the open connections end: here etcd stands still for five seconds.
With `control`, the file stays whole.
"""


import signal
import time

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within
from gangway_lab import processes


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    if not IS_CONTROL:
        (site.folder / "c1/revoked.pem").write_text("")
        for label in "c1", "c1-store":
            assert within(30, lambda: "keeping the TLS files" in site.log(label))
    site.show("status")

    etcd = [*processes.descendants(site.processes["c1-store"].pid)]
    processes.send(etcd, signal.SIGSTOP)
    time.sleep(5)
    processes.send(etcd, signal.SIGCONT)
    change = lambda: call(site.https(site.pki, "ada", "c1"), "PUT /v1/groups/db", {})
    if within(20, lambda: change()[0] == 200):
        return "the store serves"
    say(site.log("c1-store").splitlines()[-1])
    raise Bug("20 s after its pause, the store does not serve")


run(case)
