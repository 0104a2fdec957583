"""A domain is suspended in the last rounds of its move, and the drain is cancelled. It must not run
even for a moment.
"""

import threading

from harness import wait_for
from small import A, in_last_rounds, is_left_suspended, patient, run, with_breakpoints


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    resumes = lambda: sum(entry["event"] == "resume" for entry in lab.log("web"))
    cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
    with in_last_rounds(lab, fleet, "web", "r01"):
        domain.suspend()
        before = resumes()
        cancelling.start()
        wait_for(lambda: "aborted: " in fleet.log(A))
    cancelling.join()
    wait_for(lambda: is_left_suspended(lab, "web"))
    return resumes() > before, f"web was resumed {resumes() - before} times after its suspend"


run(case, hosts=(1, 1))
