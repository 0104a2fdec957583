"""The upgrade from 872b4a4a, by docs/upgrading.md, with no fault.

If the coordinator's host is not the last control host to be upgraded, the store loses its records
of all domains. Each is then fenced: it cannot be drained or started, and has no autostart after a
reboot. With `control`, all three old control daemons are stopped before the first new one starts.
"""

# Slow: it needs the programs of an earlier release.

import libvirt
import subprocess

from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run, say, within
from domains import Fleet
from harness import wait_for
from virt import Copy, move_files

HOMES = {"web": "r01-h01", "db": "r02-h01"}
RUNNING = Copy("running", True, True)


def case(lab):
    site = OldSite(lab)
    fleet = Fleet(lab)
    for name, host in HOMES.items():
        fleet.start(host, name, autostart=True)
    wait_for(lambda: [vm["state"] for vm in lab.vms().values()] == ["running"] * 2)

    left = list(CONTROLS)
    for host in left if IS_CONTROL else ():
        site.stop(host, is_store=False)
    while left:
        coordinator = None if IS_CONTROL else site.status().get("coordinator")
        left.remove(host := coordinator if coordinator in left else left[0])
        say(f"the coordinator is {coordinator}; upgrading {host}")
        site.upgrade(host)
        if left and not IS_CONTROL:  # a careful operator goes on once all looks well
            live = lambda: [each["live"] for each in site.status().get("hosts", [])] == [True] * 3
            within(30, lambda: site.healthy() == set(CONTROLS) and live())
    for host in fleet.uris:
        site.upgrade(host)
    site.install_client()
    fleet.wait_until_live()

    if within(25, lambda: not move_files(lab)):
        assert all(fleet.copies(name) == {host: RUNNING} for name, host in HOMES.items())
        if site.show("drain", "r01", "--max-pause", "60s", timeout=40).returncode != 0:
            raise Bug("after the upgrade, r01 cannot be drained")
        return "every domain is free after the upgrade, and r01 was drained"

    site.show("status")
    site.show("events")
    subprocess.run(["sync", "-f", lab.layout.host(HOMES["web"]).libvirt], check=True)
    fleet.cut_power(HOMES["web"], confirm=False)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(HOMES["web"])
    within(15, lambda: fleet.copies("web") == {HOMES["web"]: RUNNING})
    try:
        fleet.domain(HOMES["web"], "web").create()
        start = "works"
    except libvirt.libvirtError as error:
        start = f"fails: ...{str(error).strip()[-112:]}"
    raise Bug(
        f"after a plain upgrade {site.status()['unsettled_guests']} are fenced. After a reboot of its "
        f"host, web has autostart and is {fleet.copy(HOMES['web'], 'web').state}; `virsh start` {start}"
    )


run(case)
