"""The `vm settle` that `vm list` gives succeeds, and the guest has old UEFI variables and old hardware.

`virsh migrate` has left a definition on a host with `replace-definitions`. The guest then writes a
variable and gets more memory. A drain takes it back, and its source loses power in the pause. The
destination puts its old definition back. `vm settle` takes any definition for one that was just made by
hand, so it keeps that one, and neither it nor `vm list` warns of the state that is on the lost host.
In the control `virsh migrate` has undefined the domain, and `vm settle` refuses.
"""

import re
import shutil

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, say, starts
from faults_lab import virsh_migrate, watch
from ownership_lab import add_variable, has_variable, variables_file
from domains import Fleet, xml
from harness import wait_for
from virt import move_files

FORMER = "r02-h01"
FIRMWARE = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), allow=["replace-definitions"])
    text = xml("uefi").replace("machine='pc'", "machine='q35'").replace(">32<", ">128<")
    old = fleet.connection(FORMER).defineXML(text.replace("</os>", FIRMWARE))
    old.create()
    domain = virsh_migrate(fleet, old, SOURCE, undefine=CONTROL)
    domain.destroy()
    shutil.copyfile("/usr/share/OVMF/OVMF_VARS_4M.fd", variables_file(lab, SOURCE, "uefi"))
    add_variable(variables_file(lab, SOURCE, "uefi"), "GuestsBootEntry")
    domain.setMemoryFlags(160 << 10, libvirt.VIR_DOMAIN_MEM_MAXIMUM)
    watch(lab, "uefi")
    domain.create()
    fleet.wait_until_listed({"uefi": SOURCE})

    with drain_held(lab, "uefi", "paused") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and (CONTROL or fleet.copy(FORMER, "uefi")))
    say(advice := wait_for(lambda: last_error(lab, old.UUIDString())))
    status, said = attempt(lab, *re.search("`gangway (vm settle .*?)`", advice)[1].split())
    if status != 0:
        assert "variables" in said, "refused for another reason"
        return "`vm settle` refuses, since the variables are on the lost host"
    assert starts(settled := fleet.domain(FORMER, "uefi"))
    if not has_variable(variables_file(lab, FORMER, "uefi"), "GuestsBootEntry"):
        raise Bug(
            f"uefi boots without its variable, and has {settled.maxMemory() >> 10} of 160 MiB"
        )
    return "uefi has its variables"


run(case)
