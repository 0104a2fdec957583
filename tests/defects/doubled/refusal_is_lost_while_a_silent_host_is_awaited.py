"""A dead host's domain `web` has a local disk, and is started elsewhere from a copy. The host returns, and its daemon starts 21 s after libvirtd.
The coordinator says at once that `web` runs elsewhere. That must reach the hook, although nobody can tell of `db` while a third host's daemon is down.
With `control` no daemon is down.
"""

# Slow: the daemon must answer in the last seconds of the hook's hold.

import sys
import time

from disk_jobs import LUN, disk_xml, sh, shared_lun, writer_image
from harness import wait_for
from small import A, B, B2, INACTIVE, hosts_running, run, var_lib


def case(lab, fleet):
    with shared_lun(lab, fleet, writer_image(lab.layout.guests / "lun.raw")):
        for host in A, B:
            writer_image(var_lib(lab, host) / "web.raw")
        fleet.start(A, "db", devices=disk_xml(LUN, kind="block"), autostart=True)
        web = fleet.start(A, "web", devices=disk_xml("/var/lib/web.raw"), autostart=True)
        definition = web.XMLDesc(INACTIVE)
        fleet.wait_until_listed({"db": A, "web": A})
        sh("sync", "-f", var_lib(lab, A))
        fleet.cut_power(A, confirm=False)
        lab.gangway("host", "confirm-off", A)
        fleet.connection(B).defineXML(definition).create()
        wait_for(lambda: fleet.running().get("web") == B)
        for host in [A] if "control" in sys.argv else [A, B2]:
            lab.command("strike", "kill", host)
        lab.command("undo", "power-loss")
        time.sleep(21)  # as behind network-online.target
        lab.command("undo", "kill", A)
        fleet.wait_for_libvirtd(A)
        hosts = hosts_running(fleet, "web")
        return len(hosts) > 1, f"web runs on {hosts}"


run(case)
