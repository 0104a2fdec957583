"""`vm settle` gives a transient domain a blank TPM, on the very host that has its latest state.

The guest has run at its destination. Both ends lose power before the commit, and only the destination
returns. define_saved() passes that host because it has the state, and then sets that state aside as an
earlier domain's. In the control the domain is persistent.
"""

from faults_lab import Bug, CONTROL, SOURCE, attempt, boot, drain_held, run, runs_on, watch
from common import confirm_off
from domains import Fleet, TPM, disk, xml
from harness import wait_for
from small import image, var_lib


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), tpms=True)
    watch(lab, "db")
    file = image(lab.layout.guests / "db.img")
    domain = fleet.connection(SOURCE).createXML(xml("db", "", disk(file) + TPM))
    if CONTROL:
        fleet.connection(SOURCE).defineXML(domain.XMLDesc())
    uuid = domain.UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (_, end):
        lab.command("strike", "kill", end)
    wait_for(lambda: runs_on(fleet, "db") == [end])
    for host in SOURCE, end:
        fleet.cut_power(host, confirm=False)
    confirm_off(lab, end)
    wait_for(lambda: lab.vms().get("db", {}).get("state") != "arriving")
    confirm_off(lab, SOURCE)
    boot(fleet, end)
    wait_for(lambda: f"--on {end}" in lab.gangway("vm", "list").stdout, 20)
    attempt(lab, "vm", "list")
    state = var_lib(lab, end) / f"libvirt/swtpm/{uuid}/tpm2/tpm2-00.permall"
    latest = state.read_bytes()

    disks = [] if CONTROL else ["--disk", f"vda={file}"]
    assert attempt(lab, "vm", "settle", "db", "--on", end, *disks)[0] == 0
    if not state.exists() or state.read_bytes() != latest:
        raise Bug(f"db is settled on {end}, which has taken its TPM's state away")
    return f"db is settled on {end}, with its TPM's latest state"


run(case)
