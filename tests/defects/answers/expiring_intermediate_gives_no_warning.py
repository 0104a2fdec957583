"""The intermediate that signs the control hosts has two days left, and their own certificates 825. When it
expires, all control hosts fail together. But `validity_of()` takes only the holder's own date. So the
doctor says nothing, and the metric behind GangwayCertificateExpiring gives 825 days.
Control: the control host's own certificate has two days left."""


import re
import subprocess
import time

from loopback_site import AUTHORITY, call, run
from restore_lab import Bug, IS_CONTROL


def case(site):
    site.certs("init", site.pki)
    of_intermediate, of_host = ("825", "2") if IS_CONTROL else ("2", "825")
    words = "openssl req -x509 -config /dev/null -key control-ca.key -subj /CN=Control".split()
    words += ["-addext", AUTHORITY, "-CA", "ca.pem", "-CAkey", "ca.key", "-days"]
    signed = subprocess.check_output([*words, of_intermediate], cwd=site.pki)
    (site.pki / "control-ca.pem").write_bytes(signed)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", "--days", of_host, f"c1={site.ip('c1')}")
    site.certs("issue", site.pki, "--role", "host", "--rack", "r01", "h1")
    site.start_controls("c1")
    site.start_host("h1", ["c1"])

    metrics = call(site.https(site.pki, "ada", "c1"), "GET /metrics")[1].decode()
    expiry = re.search(r"^gangway_certificate_expiry_timestamp_seconds (.*)", metrics, re.M)[1]
    days = round((float(expiry) - time.time()) / 86400)
    warns = "(certificate)" in site.show("doctor").stdout
    if days < 30 and warns:
        return "both warn"
    raise Bug(f"the metric gives {days} days, and the doctor {'warns' if warns else 'is silent'}")


run(case)
