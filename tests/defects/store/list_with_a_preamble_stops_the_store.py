"""A list of revocations has something before its PEM: a comment, the text of `openssl crl -text`, an empty
line or a byte order mark. Gangway loads it without a warning. But if the file has only one list,
`show_as_one_list()` links etcd to the file itself, and etcd takes for DER whatever does not begin with
"-----BEGIN". So it refuses every new connection, and the next restart of a daemon ends all commands.
Arguments: `text`, `blank` or `bom` for those forms. Control: the list is as Gangway wrote it."""

import subprocess
import sys

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, say, within


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada", "fired")
    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    status = lambda name, route: call(site.https(site.pki, name, "c1"), f"GET {route}")[0]

    site.certs("revoke", site.pki, "fired")
    file = site.pki / "revoked.pem"
    text = subprocess.check_output(["openssl", "crl", "-in", file, "-noout", "-text"], text=True)
    forms = {"text": text, "blank": "\n", "bom": "\ufeff"}
    preamble = "" if IS_CONTROL else forms.get(sys.argv[-1], "# Ansible managed\n")
    site.put_everywhere("revoked.pem", preamble + file.read_text())
    assert within(20, lambda: status("fired", "/healthz") != 200), "the list was not loaded"

    site.stop("c1")
    site.start_daemon("c1")
    if within(30, lambda: status("ada", "/v1/vms") == 200):
        return "the store serves"
    say(site.log("c1")[-600:], site.log("c1-store")[-600:])
    raise Bug("the list was accepted, and etcd now refuses its own control host")


run(case)
