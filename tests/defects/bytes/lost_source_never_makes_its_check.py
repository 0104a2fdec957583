"""A source loses power just after the handover of a short pause. The move commits, and nobody has read the
pages that the pause skipped.
"""

# Open: the memory that the check would read has gone with its host.
# Breaks: C10

from harness import wait_for
from small import A, held_at, run, start_drain, with_breakpoints
from tiny import moves


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "committed") as arrive:
        start_drain(lab, "r01")
        arrive()
        lab.command("strike", "kill", A)
    fleet.cut_power(A)
    (move,) = wait_for(lambda: [each for each in moves(lab) if each["outcome"] == "COMMITTED"])
    return move["source_check"] != "CHECKED", f"its check is {move['source_check']}"


run(case, hosts=(1, 1))
