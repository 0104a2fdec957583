"""An administrator whose certificate has expired keeps all rights on a connection that stays in use.

The API checks revocation at each request, but expiry only at the handshake, and a connection has no
greatest age. With `control`, each request has a new connection.
"""


import os
import struct
import subprocess

from loopback_site import call, run
from restore_lab import Bug, IS_CONTROL, within
from harness import execute
from ops import CLOCK_SHIM

LIFE = 10  # seconds


def case(site):
    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", f"c1={site.ip('c1')}")
    site.start_controls("c1")
    shim, clock = site.folder / "clock.so", site.folder / "clock"
    command = ["cc", "-shared", "-fPIC", "-o", shim, "-x", "c", "-"]
    subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
    clock.write_bytes(struct.pack("q", LIFE - 24 * 3600))  # it was issued nearly a day ago
    execute(
        *("gangway", "certs", "issue", site.pki, "--role", "admin", "--days", "1", "visitor"),
        env=os.environ | {"LD_PRELOAD": str(shim), "CLOCK_FILE": str(clock)},
    )

    connect = lambda: site.https(site.pki, "visitor", "c1")
    may_change = lambda connection: call(connection, "PUT /v1/groups/db", {})[0] == 200
    kept = connect()
    assert may_change(kept)
    assert within(3 * LIFE, lambda: not may_change(kept) or not may_change(connect()))
    if within(15, lambda: not may_change(connect() if IS_CONTROL else kept)):
        return "the expired certificate is refused"
    raise Bug("15 s after its expiry, the certificate still changes groups")


run(case)
