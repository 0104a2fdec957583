"""A transient domain is returned to its source. Its administrator defines it there, as the manual advises for
a disk that --disk cannot name, and runs `vm settle`. That succeeds, and the guest gets a blank TPM.

require_state() passes a source that has kept its spare copy's state, but only define_saved() puts that
back, and change_own() does not. In the control `vm settle` defines the domain.
"""

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, run, watch
from domains import Fleet, TPM, xml
from harness import wait_for
from small import var_lib
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), tpms=True)
    watch(lab, "db")
    uuid = fleet.connection(SOURCE).createXML(xml("db", "", TPM)).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "committed") as (_, end):
        fleet.cut_power(end)
    wait_for(lambda: SOURCE not in move_files(lab), 30)
    if not CONTROL:
        fleet.connection(SOURCE).defineXML(lab.gangway("vm", "definition", "db").stdout)

    status, said = attempt(lab, "vm", "settle", "db", "--on", SOURCE)
    if status != 0:
        assert not CONTROL and "--accept-state" in said, "refused for another reason"
        return "`vm settle` says that the state is missing"
    if not (var_lib(lab, SOURCE) / f"libvirt/swtpm/{uuid}/tpm2/tpm2-00.permall").exists():
        raise Bug("db is settled without --accept-state, and its TPM has no state")
    return "db has its TPM's state"


run(case)
