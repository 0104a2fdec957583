"""A body of about 1 MiB has a long list of objects, and a null. `parse_json()` then reads it again with a
callback, and with one the library searches the whole list after each object. That takes the square of the
list's length, on the coordinator's loop, which answers nobody meanwhile. Control: there is no null."""


import time

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    ask = lambda *request: call(site.https(site.pki, "ada", "c1"), *request)[0]
    began = time.monotonic()
    status = ask("POST /v1/vms", {"vms": [{}] * 300_000 + [{"host": "" if IS_CONTROL else None}]})
    if status is not None:
        return f"it got {status} after {time.monotonic() - began:.1f} s"
    raise Bug(f"no answer in 30 s, and /healthz then gives {ask('GET /healthz')}")


run(case)
