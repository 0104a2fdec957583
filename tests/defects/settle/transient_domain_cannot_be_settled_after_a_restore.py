"""After a restore, `vm settle` refuses a paused transient domain, and advises the very same command.

The store and the destination are lost in the pause. The backup is from before the move, so it has no
saved definition. The manual says to name the source. That has the paused copy, and so the domain's XML,
but answers "no longer has its definition; run `gangway vm settle db --on r01-h01`".
With `control`, the backup is from the pause, and the source gets the saved definition.
"""

# Slow: it takes about 30 s.

import json

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run
from acceptance import accept_until_followed
from common import confirm_off
from domains import Fleet, xml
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
    backup = site.backup()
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
    settle = site.show("vm", "settle", "db", "--on", SOURCE, "--discard")
    if f"run `gangway vm settle db --on {SOURCE}`" in settle.stderr:
        assert site.show("vm", "settle", "db", "--on", SOURCE, "--discard").stderr == settle.stderr
        raise Bug(f"the command only advises itself, and db stays {fleet.copy(SOURCE, 'db').state}")
    return f"libvirt has {fleet.copies('db')}"


run(case)
