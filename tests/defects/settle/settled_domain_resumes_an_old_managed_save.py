"""`vm settle` names a host that has an older definition with a managed save. The domain then starts
with that old memory, on its newer disk. With `control` it has no managed save.
"""

import re

from ownership_lab import CONTROL, Bug, run
from settle_lab import THIRD, lose_source, settle
from small import var_lib

import libvirt


def case(lab):
    leave = lambda domain: domain.destroy() if CONTROL else domain.managedSave()
    domain, file = lose_source(lab, leave=leave)
    status, said = settle(lab, file)
    if status != 0 and not CONTROL:
        (var_lib(lab, THIRD) / re.search(r"Move /var/lib/(\S+) away", said)[1]).unlink()
        status, said = settle(lab, file)
    assert status == 0, said
    domain.create()
    if domain.state()[1] != libvirt.VIR_DOMAIN_RUNNING_BOOTED:
        raise Bug("db has resumed from its old managed save")
    return "db has booted"


run(case)
