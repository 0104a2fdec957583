"""With an etcd of your own, no command removes a retired control host, so it counts for ever.

`gangwayd store remove` refuses, and only that erases the host's settings. Its rack goes on keeping a
reserve for it, so a cap that the rack can keep is refused. Its `copies` count too.
With `control`, the rack never had a control host.
"""


import json
import subprocess

from loopback_site import run
from restore_lab import BIN, Bug, IS_CONTROL, say, within


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "host", "--rack", "r1", "h1")
    holders = (f"{name}={site.ip(name)}" for name in ("c1", "c2", "etcd"))
    site.certs("issue", site.pki, "--role", "control", *holders)
    site.start_own_etcd("etcd")
    for name, rack in ("c1", "outside"), ("c2", "outside" if IS_CONTROL else "r1"):
        site.configure_control(name, ["etcd"], rack, external=True)
        site.start_daemon(name)
        site.connect("c1")
    site.start_host("h1", ["c1"])
    assert within(30, lambda: json.loads(site.gangway("host", "list", "--json").stdout))
    set_cap = "rack", "set-cap", "r1", "8Mbps"
    assert IS_CONTROL or within(30, lambda: "a control host" in site.gangway(*set_cap).stderr)

    site.certs("revoke", site.pki, "c2")
    site.put_everywhere("revoked.pem", (site.pki / "revoked.pem").read_text())
    site.stop("c2")
    remove = [BIN / "gangwayd", "store", "remove", "c2", "--config", site.config("c1")]
    say(subprocess.run(remove, capture_output=True, text=True).stderr)
    site.show("host", "forget", "c2")
    if within(10, lambda: site.gangway(*set_cap).returncode == 0):
        return "the rack takes the cap"
    raise Bug("c2 is gone, but " + site.gangway(*set_cap).stderr.strip())


run(case)
