"""A host dies before its upgrade from 0.2.0, and autostarts a domain that has been started elsewhere.

With `control`, it has been upgraded before it dies.
It needs b2a3326a's programs in $GANGWAY_OLD_BIN, or in build/releases.
"""

# Open: that host has the old hook, which asks nobody.

# Breaks: A5, C1

# Slow: it needs an earlier release.

import os
import subprocess

import libvirt

from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run, wait_for
from domains import Fleet

os.environ.setdefault("GANGWAY_OLD_BIN", "build/releases/b2a3326a/build/bin")
LOST, OTHER = "r01-h01", "r02-h01"


def case(lab):
    site, fleet = OldSite(lab), Fleet(lab, hosts=(1, 1))
    xml = fleet.start(LOST, "web", autostart=True).XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    fleet.wait_until_listed({"web": LOST})
    hosts = [OTHER] + [LOST] * IS_CONTROL
    for host in (*CONTROLS, *hosts):
        site.upgrade(host)
    site.install_client()
    fleet.wait_until_live(hosts)
    subprocess.run(["sync", "-f", lab.layout.host(LOST).libvirt], check=True)
    fleet.cut_power(LOST, confirm=False)
    wait_for(lambda: site.gangway("host", "confirm-off", LOST).returncode == 0)
    is_warned = "has not been upgraded" in site.show("host", "confirm-off", LOST).stdout
    assert is_warned != IS_CONTROL
    fleet.connection(OTHER).defineXML(xml).create()
    wait_for(lambda: fleet.running().get("web") == OTHER)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)  # it answers only after its autostarts
    if fleet.copy(LOST, "web").state == "running":
        raise Bug(f"web runs on {LOST} and {OTHER}")
    return "web runs once"


run(case)
