"""`vm settle` names the TPM's state that a host has, and offers --accept-state "if the guest can do with that
state". With that option it sets that very state aside, and the guest gets a blank TPM.

define_saved() calls set_left_state_aside() whatever the request says. In the control the host still has a
definition too.
"""

import libvirt
from ownership_lab import Bug, CONTROL, run
from settle_lab import THIRD, UUID, lose_source, settle

from domains import TPM
from small import var_lib


def leave(domain):
    domain.destroy()
    if not CONTROL:
        domain.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_KEEP_TPM)


def case(lab):
    _, file = lose_source(lab, TPM, leave)
    state = var_lib(lab, THIRD) / f"libvirt/swtpm/{UUID}/tpm2/tpm2-00.permall"
    offered = state.read_bytes()
    status, said = settle(lab, file)
    assert status != 0
    assert settle(lab, file, "--accept-state")[0] == 0
    if "can do with that state" in said and not (state.exists() and state.read_bytes() == offered):
        raise Bug("the state that was accepted is gone, so db gets a blank TPM")
    return "db gets the state that was offered"


run(case)
