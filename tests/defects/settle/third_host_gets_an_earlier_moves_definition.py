"""After a restore, `vm settle` on a third host replaces a domain's definition with that of an earlier move.

The domain has got a disk since its last move before the backup. The store and the destination are lost
in the pause of its next move. The source answers, and has the current definition. check_keeper() takes the
backup's for this move's, and the source undefines its own. With `control`, the backup is from the pause.
"""

# Slow: it takes about 40 s.

import libvirt
from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, start_probed
from acceptance import accept_until_followed
from common import confirm_off
from domains import Fleet, disk
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from virt import has_loaded, holders


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 2)), Site(lab)
    start_probed(fleet, SOURCE, "db")
    fleet.drain("r01")
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    backup = site.backup()
    (image := lab.layout.guests / "data.raw").write_bytes(bytes(1 << 20))
    both = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG
    fleet.domain(SOURCE, "db").attachDeviceFlags(disk(image), both)
    with drain_held(lab, "db", "paused") as (drain, arriving, destination):
        if IS_CONTROL:
            backup = site.backup("later.db")
        processes.kill([pid for host in CONTROLS for pid in site.pids(host, is_store=True)])
        drain.kill()
    wait_for(lambda: has_loaded(arriving) and holders(lab))
    fleet.cut_power(destination, confirm=False)
    del fleet.uris[destination]

    site.restore(backup)
    accept_until_followed(site, fleet.uris)
    fleet.wait_until_live()
    confirm_off(lab, destination)
    wait_for(lambda: "vm settle db" in site.gangway("vm", "list").stdout)
    site.show("vm", "list")
    (third,) = set(fleet.uris) - {SOURCE}
    settle = "vm", "settle", "db", "--on", third, "--discard"
    if site.show(*settle).returncode and site.show(*settle, "--disk", f"vda={image}").returncode:
        assert not IS_CONTROL
        return "`vm settle` refuses that host"
    if str(image) not in fleet.domain(third, "db").XMLDesc():
        wait_for(lambda: fleet.copy(SOURCE, "db") is None)
        site.show("events", "--limit", "4")
        raise Bug(f"db has lost its disk on {third}, and {SOURCE} has undefined it")
    return "db has its disk"


run(case)
