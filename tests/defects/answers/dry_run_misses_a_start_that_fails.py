"""A domain's console has a fixed port, which is taken at every destination. The dry run passes it,
and its QEMU cannot be started there. With `control`, the destinations' domains have another port."""

# Open: only a start of the domain's QEMU shows all that can keep it from starting, and that would
# open its disks and take its memory, which a dry run must not.
# Breaks: H5 H9

import sys

from harness import wait_for
from small import B, B2, A, drain, run

CONSOLE = "<graphics type='vnc' port='{}' autoport='no' listen='127.0.0.1'/>"


def case(lab, fleet):
    places = {"web": A, "first": B, "second": B2}
    for name, host in places.items():
        port = 5998 if "control" in sys.argv and host != A else 5999
        fleet.start(host, name, devices=CONSOLE.format(port))
    fleet.wait_until_listed(places)
    foretold, said = drain(lab, "r01", "--dry-run")
    if foretold != 0:
        return False, said
    lab.start_drain("r01")
    aborts = lambda: [line for line in fleet.log(A).splitlines() if " aborted: " in line]
    wait_for(lambda: aborts() or fleet.running()["web"] != A, 120)
    return aborts(), f"the dry run passed it, and its moves were aborted: {aborts()[:1]}"


run(case)
