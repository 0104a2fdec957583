"""A host runs a domain called "driver". gangwayd starts there without its hook in place, as when Gangway is
first installed. The guest must keep running. With `control`, the domain is called "worker"."""


from guards_lab import IS_CONTROL, on

import shutil

from harness import wait_for
from small import A, run, soon

NAME = "worker" if IS_CONTROL else "driver"


def case(lab, fleet):
    lab.command("strike", "kill", A)
    hooks = lab.layout.host(A).libvirt / "etc/hooks"
    shutil.rmtree(hooks)
    fleet.start(A, NAME)
    starts = fleet.log(A).count("ready, with")
    lab.command("undo", "kill")
    wait_for(lambda: hooks.exists() and fleet.log(A).count("ready, with") > starts)
    has_stopped = soon(lambda: fleet.copy(A, NAME).state != "running", 10)
    log = on(lab, A, f"/var/log/libvirt/qemu/{NAME}.log").read_text()
    print(*(line for line in log.splitlines() if "terminating" in line))
    return has_stopped, f"{NAME} is {fleet.copy(A, NAME).state}"


run(case, hosts=(1, 1))
