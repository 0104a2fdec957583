"""A drain ends with a move that is handed over, but not committed. Its report leaves that move's pages out.

That move's destination and its mirror have lost their daemons. Another source's like guest then enters the
rack, and the drain is cancelled. In the control the first move commits before those daemons die.
"""


from faults_lab import Bug, CONTROL, SOURCE, ask, drain_held, is_live, run, watch
from domains import Fleet
from harness import wait_for
from gangway_lab import arrivals

FIRST, LATER = ("r02-h01", "r02-h02"), ("r02-h03", "r02-h04")


def case(lab):
    fleet = Fleet(lab, hosts=(2, 4))
    lab.gangway("cordon", *LATER)
    for name in ("web", "db"):
        watch(lab, name)
    fleet.configure(
        [SOURCE],
        "hooks",
        after_move=["sh", "-c", f"until [ -e {lab.folder}/go ]; do sleep 0.1; done"],
    )
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    committed = lambda: ask(lab, "drains", "list")[0]["moves"]["committed"]
    kill = lambda: [lab.command("strike", "kill", host) for host in FIRST]
    with drain_held(lab, "web", "resumed"):
        if not CONTROL:
            kill()
    if CONTROL:  # the hook keeps the drain open
        wait_for(committed)
        kill()
    wait_for(lambda: not any(is_live(lab, host) for host in FIRST))
    lab.gangway("uncordon", *LATER)
    fleet.wait_until_live(LATER)
    fleet.start("r01-h02", "db")
    wait_for(lambda: committed() == 1 + CONTROL, 60)
    lab.gangway("drains", "cancel")
    (lab.folder / "go").touch()

    batches = [b for h in FIRST + LATER for b in arrivals.read(lab.layout.host(h).arrivals, h)]
    pages = memoryview(b"".join(batch.names for batch in batches)).cast("Q")
    twice, (report,) = len(pages) - len(set(pages)), ask(lab, "drains", "list")
    assert twice > 0 and report["state"] == "FINISHED"
    found = f"{twice} pages crossed again; the report has resent = {report['resent']}, uncounted_racks = {report['uncounted_racks']}"
    if report["resent"] < twice and "r02" not in report["uncounted_racks"]:
        raise Bug(found)
    return found


run(case)
