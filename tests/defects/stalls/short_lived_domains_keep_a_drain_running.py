"""A drain waits for a host whose daemon is dead. On its other host a manager starts a domain every 30 s, which ends 3 s later.
That is no progress, so the drain must give up after 2 minutes, and end within 90 s more. With `control` nothing is started."""

# Slow: it waits for the drain's limit.
# Breaks: E5

import sys
import time

from domains import NOVA, xml
from small import A, A2, end_of, run, soon, start_drain


def case(lab, fleet):
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    lab.command("strike", "kill", A)
    drain, began = start_drain(lab, "r01"), time.monotonic()
    has_ended = lambda: drain.poll() is not None
    while not soon(has_ended, 27) and time.monotonic() < began + 220:
        if "control" not in sys.argv:
            domain = fleet.connection(A2).createXML(xml("job", NOVA))
            soon(has_ended, 3)
            domain.destroy()
    took = time.monotonic() - began
    if not has_ended():
        return (
            True,
            f"it still runs after {took:.0f} s: {(lab.folder / 'drain.txt').read_text()[-200:]!r}",
        )
    return False, f"it ended after {took:.0f} s: {end_of(lab, drain)}"


run(case, hosts=(2, 2))
