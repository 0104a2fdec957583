"""The coordinator's certificate expires. The other two control hosts are sound, yet no command works.

The coordinator keeps its old connections, and so its office. The others send every client to it.
With `control`, the certificate of another control host expires.
"""


import struct

import harness
import os
import subprocess
import time

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, say, within
from domains import Fleet
from harness import wait_for
from ops import CLOCK_SHIM

LIFE = 12  # seconds


def issue_short_lived(lab, name):
    """By `gangway certs issue --days 1`, on an authority whose clock is nearly a day behind."""
    shim, clock = lab.folder / "clock.so", lab.folder / "clock"
    command = ["cc", "-shared", "-fPIC", "-o", shim, "-x", "c", "-"]
    subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
    clock.write_bytes(struct.pack("q", LIFE - 24 * 3600))
    harness.execute(
        *("gangway", "certs", "issue", lab.layout.certificates, "--role", "control", "--days", "1"),
        f"{name}={lab.hosts()[name]['address']}",
        env=os.environ | {"LD_PRELOAD": str(shim), "CLOCK_FILE": str(clock)},
    )
    return time.monotonic() + LIFE


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    fleet.start("r01-h01", "web")
    fleet.wait_until_listed({"web": "r01-h01"})
    coordinator = site.status()["coordinator"]
    expiring = min(set(CONTROLS) - {coordinator}) if IS_CONTROL else coordinator
    expiry = issue_short_lived(lab, expiring)
    wait_for(lambda: "loaded the new" in fleet.log(expiring), LIFE)
    assert site.gangway("vm", "list").returncode == 0
    wait_for(lambda: time.monotonic() > expiry + 2)
    say(f"the coordinator is {coordinator}, and the certificate of {expiring} has expired")

    works = lambda: site.gangway("cordon", "r02-h02", timeout=20).returncode == 0
    if within(60, works):
        return f"commands work; the coordinator is {site.status().get('coordinator')}"
    site.show("status", timeout=8)
    raise Bug(f"over a minute after the certificate of {expiring} expired, no command works")


run(case)
