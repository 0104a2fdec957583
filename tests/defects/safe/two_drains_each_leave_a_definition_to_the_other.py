"""A shut-off domain is defined on a host of r01 and on one of r02. Both racks are to be retired, so each is drained
with `--move-definitions`, in turn. The first drain ignores its definition, since r02 has one. The second ignores its
own too, since the drained r01 has one. Both exit with 0, and no host that stays has the domain.
With `control`, r01's definition is undefined between the two drains."""

import sys
import time

from domains import xml
from small import A, B, drain, run

UUID = "<uuid>5a1d0c52-0000-4000-8000-000000000001</uuid>"


def case(lab, fleet):
    first = fleet.connection(A).defineXML(xml("db", UUID))
    fleet.connection(B).defineXML(xml("db", UUID))
    time.sleep(2)
    status, said = drain(lab, "r01", "--move-definitions")
    assert status == 0, said
    if "control" in sys.argv:
        first.undefine()
        time.sleep(2)
    status, said = drain(lab, "r02", "--move-definitions")
    print(said)
    assert status in (0, 3), said
    hosts = sorted(fleet.copies("db"))
    is_left = not any(host.startswith("r03") for host in hosts)
    return (
        status == 0 and is_left,
        f"the second drain exited with {status}; db is defined on {hosts}",
    )


run(case, hosts=(1, 1, 2))
