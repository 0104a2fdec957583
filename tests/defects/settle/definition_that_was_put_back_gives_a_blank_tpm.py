"""A destination has a definition that has never run, and `replace-definitions`. The source is lost in the
pause, and that definition is put back. `vm settle` takes it for one that the administrator has just made,
and so for consent to a blank TPM. In the control the destination has no definition.
"""

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, watch
from domains import Fleet, TPM, xml
from harness import wait_for
from virt import move_files

END = "r02-h01"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), tpms=True, allow=["replace-definitions"])
    watch(lab, "db")
    uuid = fleet.start(SOURCE, "db", devices=TPM).UUIDString()
    if not CONTROL:
        fleet.connection(END).defineXML(xml("db", f"<uuid>{uuid}</uuid>", TPM))
    wait_for(lambda: fleet.running().get("db") == SOURCE)
    with drain_held(lab, "db", "paused") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and (CONTROL or fleet.copy(END, "db")))
    wait_for(lambda: last_error(lab, uuid))
    status, said = attempt(lab, "vm", "settle", "db", "--on", END)
    if status == 0:
        raise Bug("db is settled with a blank TPM")
    assert "lacks a TPM's state" in said, "refused for another reason"
    return "`vm settle` refuses, since the TPM's state is on the lost host"


run(case)
