"""An owner gives a running domain an isolated tenant and a manager with `virsh edit`, which changes only its
definition. `gangway vm label web --group g` names neither, and erases both from that definition. So after its next
boot the domain shares pages, and is moved behind its manager's back.
With `control`, the owner's change is made with `--live --config`."""

import re
import sys

import libvirt
from common import attempt
from small import CONFIG, INACTIVE, A, run


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    flags = CONFIG | libvirt.VIR_DOMAIN_AFFECT_LIVE * ("control" in sys.argv)
    labels = '<guest tenant="acme" isolated="true" manager="Pacemaker"/>'
    domain.setMetadata(
        libvirt.VIR_DOMAIN_METADATA_ELEMENT, labels, "gangway", "urn:gangway:guest", flags
    )
    status, said = attempt(lab, "vm", "label", "web", "--group", "g")
    (now,) = re.findall("<gangway:guest.*>", domain.XMLDesc(INACTIVE))
    is_kept = all(word in now for word in ("acme", "isolated", "Pacemaker"))
    return not is_kept, f"`vm label` exited with {status}; the definition has {now}"


run(case, hosts=(1, 1))
