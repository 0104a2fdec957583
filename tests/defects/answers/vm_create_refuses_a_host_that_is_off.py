"""`vm create` names a host that is off. Promise F4 is that the guest is started on another host, but
it is refused. With `control`, the host stays on.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: F4

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import A, WITH_TRIGGER, judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        lab.gangway("vm", "delete", "web-0001")  # whose definition names A
        if WITH_TRIGGER:
            lab.command("strike", "power-loss", A)
            wait_for(lambda: not all(host["live"] for host in ask(lab, "host", "list")))
        status, said = last_line(lab, "vm", "create", lab.layout.definitions, timeout=60)
        return status != 0, f"vm create ended with {status}: {said}"


judge(case)
