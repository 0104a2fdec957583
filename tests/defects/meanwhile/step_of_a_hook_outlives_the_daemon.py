"""The source's daemon is restarted while a before_move hook runs. With KillMode=process, as in the
lab, only the daemon is killed. No before_move may take effect after the last after_move, which
undoes it. The hook is a script that limits its slow step with timeout(1), which makes a process group.
With `control`, it is `timeout --foreground`, which makes none.
"""

import sys

from gangway_lab import processes
from harness import wait_for
from small import A, run, soon, start_drain


def case(lab, fleet):
    record, gate, began = (lab.folder / name for name in ("record", "gate", "began"))
    # Only the first call is slow.
    before = (
        f"if [ ! -e {began} ]; then echo $$ > {began}; while [ ! -e {gate} ]; do sleep 0.1; done; fi; "
        f'echo "out of service $GANGWAY_MOVE" >> {record}'
    )
    after = f'echo "in service $GANGWAY_MOVE $GANGWAY_OUTCOME" >> {record}'
    limit = "timeout --foreground 100" if "control" in sys.argv else "timeout 100"
    script = f'{limit} sh -c "$0" || exit 1'
    hooks = {"before_move": ["sh", "-c", script, before], "after_move": ["sh", "-c", after]}
    fleet.configure([A], "hooks", timeout="45s", **hooks)
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    drain = start_drain(lab, "r01")
    hook = int(wait_for(lambda: began.exists() and began.read_text()))
    lab.command("strike", "kill", A)
    lab.command("undo", "kill")
    status = soon(lambda: drain.poll() is not None, 45) and drain.poll()
    is_alive = lambda: before in processes.arguments(hook)  # another process may get its id
    outlived = is_alive()
    gate.touch()
    wait_for(lambda: not is_alive())
    drain.wait(120)
    lines = record.read_text().splitlines()
    return lines[-1].startswith("out"), (
        f"the drain exited with {status}, and the first hook still ran: {outlived}; the hooks did {lines}"
    )


run(case)
