"""After a restore, `vm settle` gives a transient domain the definition of an earlier move.

The domain has got a disk since its last move before the backup. The store and the destination are lost
in the pause of its next move, and the manual says to name the source. Settlement::check_keeper() takes
the backup's saved definition for this move's. The source ends the paused copy, which had the only
current XML, and defines the domain without its disk. With `control`, the backup is from the pause.
"""

# Slow: it takes about 40 s.

import json

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run
from acceptance import accept_until_followed
from common import confirm_off
from domains import Fleet, disk, xml
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from virt import has_loaded, holders


def case(lab):
    fleet, site, layout = Fleet(lab, hosts=(2, 2)), Site(lab), lab.layout
    layout.guests.mkdir(exist_ok=True)
    vms, log = {"name": "db", "memory": 32 << 20}, str(layout.guest_log("db"))
    spec = {"seed": 1, "name": "db", "number": 1, "vms": vms, "log": log}
    layout.guest_spec("db").write_text(json.dumps(spec))
    fleet.connection(SOURCE).createXML(xml("db"))
    fleet.wait_until_listed({"db": SOURCE})
    fleet.drain("r01")
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    backup = site.backup()
    (image := layout.guests / "data.raw").write_bytes(bytes(1 << 20))
    fleet.domain(SOURCE, "db").attachDevice(disk(image))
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
    assert fleet.copy(SOURCE, "db").state == "paused"
    wait_for(lambda: "vm settle db" in site.gangway("vm", "list").stdout)
    if site.show("vm", "settle", "db", "--on", SOURCE, "--discard").returncode != 0:
        site.show("vm", "settle", "db", "--on", SOURCE, "--discard", "--disk", f"vda={image}")
    if str(image) not in fleet.domain(SOURCE, "db").XMLDesc():
        site.show("events", "--limit", "3")
        raise Bug(f"the definition on {SOURCE} has lost its disk")
    return f"db has its disk, and is {fleet.copy(SOURCE, 'db').state}"


run(case)
