"""The dry run passes a domain that its host's `before_move` hook then keeps from moving."""

# Open: only running the hook would tell, and a hook may act, which a dry run must not.
# Breaks: H5 H9

from small import A, drain, run


def case(lab, fleet):
    fleet.configure([A], "hooks", before_move=["sh", "-c", "echo not today; exit 1"])
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    foretold, _ = drain(lab, "r01", "--dry-run")
    status, said = drain(lab, "r01")
    assert status == 3, said
    return foretold == 0, f"the dry run exited with {foretold}, and the drain said: {said}"


run(case)
