"""The source's daemon dies at a handover, and stays down until the move has been committed without
its check. Its paused copy lives on, so the next daemon must check that before it ends it.
"""

from faults_lab import Bug, SOURCE, ask, drain_held, run, watch
from domains import Fleet
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "web")
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "committed"):
        lab.command("strike", "kill", SOURCE)
    checks = lambda: [move["source_check"] for move in ask(lab, "drains", "report")["moves"]]
    wait_for(lambda: checks() == ["SKIPPED"], 120)
    lab.command("undo")
    wait_for(lambda: not move_files(lab), 60)
    if checks() != ["CHECKED"]:
        raise Bug(f"the source has ended its copy, and its check is {checks()}")
    return "the source has made its check"


run(case)
