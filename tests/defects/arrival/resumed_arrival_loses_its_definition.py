"""The destination's daemon dies after it has resumed a domain, and before it has defined it. Its
run_dir is emptied. The source undefines the domain, so the destination must define it.
With `control`, run_dir stays.
"""

import sys
from pathlib import Path

from small import run, soon
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir
from virt import Copy, libvirtd_of


def case(lab, fleet):
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", "resumed") as (drain, _, destination):
        lab.command("strike", "kill", destination)
    assert not fleet.domain(destination, "web").isPersistent()
    # The breakpoint is just before the end of the hold.
    root = Path(f"/proc/{libvirtd_of(lab, destination)}/root")
    (hold,) = root.glob("run/libvirt/gangway/*.hold")
    hold.unlink()
    if "control" not in sys.argv:
        empty_run_dir(lab, destination)
    lab.command("undo", "kill")
    drain.wait(200)
    is_right = soon(lambda: fleet.copies("web") == {destination: Copy("running", True, True)}, 20)
    return not is_right, f"its copies are {fleet.copies('web')}"


run(case)
