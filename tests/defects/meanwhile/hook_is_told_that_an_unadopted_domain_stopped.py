"""A source's daemon dies during a move, and the next cannot adopt the domain for a while. The domain runs all along,
so `after_move` must not be told `stopped`. With `control` it can be adopted.
"""

# Breaks: H7

import sys

from common import notes_on
from small import A, in_last_rounds, patient, run, soon, with_breakpoints


def case(lab, fleet):
    records, script = lab.folder / "records", lab.folder / "after"
    script.write_text(f'#!/bin/sh\necho "$GANGWAY_OUTCOME $GANGWAY_HOST" >> {records}\n')
    script.chmod(0o755)
    records.touch()
    fleet.configure([A], "hooks", after_move=[str(script)])
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with in_last_rounds(lab, fleet, "web", "r01"):
        lab.command("strike", "kill", A)
        (process,) = notes_on(lab, A, "process")
        if "control" not in sys.argv:
            process.rename(process.with_name("aside"))
            process.mkdir()
    lab.command("undo", "kill")
    told = soon(records.read_text, 120) or ""
    copies = fleet.copies("web")
    return (
        "stopped" in told or "stayed" not in told,
        f"the hook was told {told!r}; libvirt has {copies}",
    )


run(case)
