"""`virsh suspend` is given while Gangway has paused the domain for its move. It reports success, and
the guest then runs. With `control`, it is given before the drain.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: H2

import subprocess
import sys

from small import A, end_of, held_at, run, soon, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    suspend = lambda: subprocess.Popen(["virsh", "-c", fleet.uris[A], "suspend", "web"])
    if "control" in sys.argv:
        (virsh := suspend()).wait(120)
        process = start_drain(lab, "r01")
    else:
        with held_at(lab, "web", "paused") as arrive:
            process = start_drain(lab, "r01")
            arrive()
            virsh = suspend()
            soon(lambda: virsh.poll() is not None, 2)  # it may have to wait for QEMU
    succeeded = virsh.wait(120) == 0
    print("the drain:", end_of(lab, process))
    copies = fleet.copies("web")
    runs = any(copy.state == "running" for copy in copies.values())
    return succeeded and runs, f"the command succeeded: {succeeded}; the guest is {copies}"


run(case)
