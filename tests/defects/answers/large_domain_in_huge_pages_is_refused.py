"""A domain of 4 GiB in hugetlbfs is refused at the default limit, on hosts of two cores, since its
pause must read all of it. In the control it has as much ordinary memory, all in use, and may move.
The machine's pool is enlarged meanwhile.
"""

# Open: the kernel gives no evidence that a page in hugetlbfs is unchanged.
# Slow: it takes 4 GiB of the machine's huge pages.

# Breaks: A2

import atexit
import sys
import tomllib

from common import attempt
from domains import xml
from gangway_lab import tables
from small import A, B, run
from test_domain_huge_pages import enlarge_pool, show_own_pools

PAGES = 2048


def case(lab, fleet):
    backing = "<allocation mode='immediate'/>"
    if "control" not in sys.argv:
        backing = "<hugepages/>"
        added = enlarge_pool(PAGES)
        atexit.register(enlarge_pool, -added)
        assert added == PAGES
        show_own_pools(lab, fleet, {A: 0, B: PAGES})
    for host in A, B:
        config = lab.layout.host(host).config
        config.write_text(tables.dumps(tomllib.loads(config.read_text()) | {"memory": "6GiB"}))
    fleet.restart([A, B])
    definition = xml("db", f"<memoryBacking>{backing}</memoryBacking>")
    fleet.connection(A).defineXML(definition.replace(">32<", f">{2 * PAGES}<")).create()
    fleet.wait_until_listed({"db": A})
    status, said = attempt(lab, "drain", "r01", "--dry-run")
    assert status == 0 or "needs a limit of at least" in said, said
    return status != 0, " ".join(said.split())[:400]


run(case, hosts=(1, 1))
