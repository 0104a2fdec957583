"""The coordinator puts the `needs` of every domain that awaits a restart to every host's libvirt,
one question after another, and honest domains wait their turn. A host registers 400 dead
domains with 250 different CPUs each, and one need whose refusal is not valid UTF-8. It is then
REVOKED. No domain anywhere is drained afterwards, and the administrator cannot delete those
records. With --control each has one need.
"""

import contextlib
import sys
import time

from common import attempt
from harness import execute
from hostile import HOSTILE, HostileHost, VICTIM, judge, libvirt_lab, new_uuid
from peer import Refusal


def main():
    with libvirt_lab(hosts=(1, 1, 2)) as (lab, fleet):
        fleet.start(VICTIM, "honest")
        fleet.wait_until_listed({"honest": VICTIM})
        hostile, records, each = HostileHost(lab), [], 1 if "--control" in sys.argv else 250
        for number in range(400):
            needs = [f"cpu qemu x86_64 m{number}.{n}" for n in range(each)]
            needs += ["cpu qemu x86_64 qemu64 \u00e9"] * (each > 1)
            for some in needs, [needs[-1 if number % 50 == 0 else 0]]:  # the second, if it must
                with contextlib.suppress(Refusal):
                    records.append(
                        hostile.take_up(f"junk-{number}", new_uuid(), "<x/>", needs=some)
                    )
                    break
        for record in records:
            hostile.kill(record)
        execute("gangway", "certs", "revoke", lab.layout.certificates, HOSTILE)
        time.sleep(20)
        print("gangway vm delete junk-0:", attempt(lab, "vm", "delete", "junk-0")[1].strip())
        began = time.monotonic()
        status, said = attempt(
            lab, "drain", "r02", "--to", "r03", "--max-pause", "60s", timeout=120
        )
        print(*said.strip().splitlines()[-3:], sep="\n")
        moved = not fleet.copy(VICTIM, "honest")
        return (
            not moved,
            f"after {HOSTILE} was revoked, an honest domain {'was' if moved else 'was not'} drained in {time.monotonic() - began:.0f} s",
        )


judge(main)
