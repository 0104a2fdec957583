"""A drain waits for a host whose daemon is dead. After 100 s a domain is started on its other host, and is handed over.
Its destination is slow to report it. That handover must start the 2 minutes again."""

# Slow: it waits for the drain's limit.
# Breaks: E5

import time

from common import ask
from small import A, A2, held_at, run, soon, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "late")
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    lab.command("strike", "kill", A)
    drain = start_drain(lab, "r01")
    soon(drain.poll, 105)
    has_given_up = lambda: any(event["kind"] == "stalled" for event in ask(lab, "events"))
    with held_at(lab, "late", "resumed") as arrive:
        fleet.start(A2, "late")
        arrive()
        moved = time.monotonic()
        is_early = soon(has_given_up, 30)
    return (
        is_early,
        f"{time.monotonic() - moved:.0f} s after a handover it has given up: {is_early}",
    )


run(case, hosts=(2, 2))
