"""Two dry runs are made at once, as by two administrators or a doctor beside one. One of them passes a domain
that libvirt refuses to migrate, for its block job. With `control` they run in turn.
"""

# Breaks: E10 H5 H9

import subprocess

from common import attempt
from domains import disk
from harness import BIN
from ops import WITH_TRIGGER
from small import A, image, run


def case(lab, fleet):
    shared = lab.folder / "shared"
    fleet.configure(fleet.uris, "guests", allow=[str(shared)])
    domain = fleet.start(A, "db", devices=disk(image(shared / "db.img")))
    domain.undefine()
    domain.blockCopy("vda", disk(shared / "copy.img"))
    fleet.wait_until_listed({"db": A})
    print(attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s"))
    command = [
        BIN / "gangway",
        "--config",
        lab.layout.client_config,
        "drain",
        "r01",
        "--dry-run",
        "--max-pause",
        "60s",
    ]
    statuses = []
    for _ in range(30):
        running = [
            subprocess.Popen(command, stdout=subprocess.DEVNULL) for _ in range(1 + WITH_TRIGGER)
        ]
        statuses += [each.wait() for each in running]
    assert 3 in statuses
    return 0 in statuses, f"{statuses.count(0)} of {len(statuses)} dry runs passed the domain"


run(case)
