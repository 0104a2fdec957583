"""A domain `web` is moved, and later renamed to `web-old`, which runs on. A new `web` takes its place, and its host
dies. `gangway vm definition web`, whose help says to define the result elsewhere, prints the XML of the other domain,
with its UUID and disk, under the name `web` and with no warning. While the host was alive, it rightly said that none
is saved. With `control`, the host stays alive."""


# Promise:

import sys

from common import attempt
from harness import wait_for
from small import A, drain, run


def case(lab, fleet):
    uuid = fleet.start(A, "web").UUIDString()
    fleet.wait_until_listed({"web": A})
    assert drain(lab, "r01")[0] == 0
    lab.gangway("uncordon", "r01")
    (host,) = fleet.copies("web")
    old = fleet.domain(host, "web")
    old.destroy(), old.rename("web-old"), old.create()
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A, "web-old": host})
    if "control" not in sys.argv:
        fleet.cut_power(A)
        wait_for(lambda: "web" not in fleet.running())
    status, said = attempt(lab, "vm", "definition", "web")
    words = " ".join(line for line in said.splitlines() if not line.lstrip().startswith("<"))
    is_anothers = status == 0 and uuid in said and "web-old" not in said
    return (
        is_anothers,
        f"it exited with {status}, {'with' if uuid in said else 'without'} web-old's UUID: {words}",
    )


run(case)
