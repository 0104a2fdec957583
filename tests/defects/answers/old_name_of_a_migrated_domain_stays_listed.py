"""`virsh migrate --dname` gives a domain another name at its new host. Its old record must leave the list,
and its old host, which has nothing, must be drained. With `control`, it keeps its name."""

# Breaks: H1 F2 E6

import sys

from common import attempt
from small import A, B, MIGRATE, run, soon


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    name = "web" if "control" in sys.argv else "web2"
    domain.migrateToURI3(fleet.uris[B], {"destination_name": name}, MIGRATE)
    assert soon(lambda: fleet.running() == {name: B}, 60)
    is_right = soon(lambda: list(lab.vms()) == [name], 120)
    listed = {key: (vm["state"], vm["host"], vm["last_error"]) for key, vm in lab.vms().items()}
    status, said = attempt(lab, "drain", A, timeout=200)
    return (
        not is_right or status != 0,
        f"listed: {listed}; the drain ends with {status}: {said[-500:]}",
    )


run(case)
