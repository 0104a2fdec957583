"""With an offline root and an issuing authority, every viewer and host can read and write the store.

The control hosts have an intermediate that signs nothing else, as docs/certificates.md demands. Like
everything at that site, it is signed by the issuing authority. `tls.authority` is the root, so a
control host's file needs both intermediates. The supervisor gives etcd all that follows the host's
own certificate to trust, and `--check` says nothing.
With `control`, the root itself signs the control hosts' intermediate.
"""


import base64
import json

from loopback_site import AUTHORITY, BOTH_ENDS, OwnAuthority, call, run
from restore_lab import Bug, IS_CONTROL, say
from harness import execute


def case(site):
    own = OwnAuthority(site.pki)
    own.issue("issuing", "/CN=Issuing", "ca", AUTHORITY)
    own.issue("control-ca", "/CN=Control", "ca" if IS_CONTROL else "issuing", AUTHORITY)
    address = f"subjectAltName=IP:{site.ip('c1')}"
    chain = ["control-ca"] if IS_CONTROL else ["control-ca", "issuing"]
    own.issue("c1", "/OU=control/CN=c1", "control-ca", BOTH_ENDS, address, chain=chain)
    own.issue("ada", "/OU=admin/CN=ada", "issuing", BOTH_ENDS, chain=["issuing"])
    own.issue("vera", "/OU=viewer/CN=vera", "issuing", BOTH_ENDS, chain=["issuing"])
    (site.pki / "revoked.pem").write_text(own.list_of("ca"))
    site.start_controls("c1")
    say(execute("gangwayd", "--config", site.config("c1"), "--check").stdout)
    assert site.gangway("group", "set", "db", "--separate-hosts").returncode == 0

    key = {"key": base64.b64encode(b"/gangway/groups/db").decode()}
    ask = lambda name, verb: call(
        site.https(site.pki, name, "c1", 7379), f"POST /v3/kv/{verb}", key
    )
    assert json.loads(ask("c1", "range")[1])["count"] == "1"
    status, reply = ask("vera", "deleterange")
    say(status, reply)
    if status != 200:
        return "etcd refuses the viewer"
    site.show("group", "list")
    raise Bug("a viewer's certificate has deleted a record of the store")


run(case)
