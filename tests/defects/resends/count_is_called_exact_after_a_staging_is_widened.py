"""A report counts none of a staging's resends, and calls that exact.

r01 is staged into r02. The maintenance grows, so r01 and r02 are staged into r03. The daemon of r02
restarts, and so forgets what it has sent. r03 loses its disk, and the drain sends all again.
`Stager::hand_over()` notes a failure in a rack as a destination's or as a source's, but never as
both. r02 is both, so its restart is not held against it as a source, and `are_passes_known()` lets
the other guest's several passes stand in for the forgotten one.

control: the first staging goes to r03 too, so r02 is only a source.
"""

# Slow: it takes about 40 s.

from recorded_case import IS_CONTROL, main, need
from recorded_resends import begin_drain, judge, live, start_still


def case(rig):
    def stage(*words):
        call = rig.cli("stage", "stage", "--cap", "100Mbps", *words)
        need(call["status"] == 0, call["said"])

    def strike(fault, host):
        mend = rig.strike(fault, host)
        need(rig.soon(30, lambda: host not in live(rig)), f"{host} is missed")
        mend()
        need(rig.soon(60, rig.is_healthy), f"{host} returns")

    start_still(rig, "web", "r01-h01", 100)
    start_still(rig, "db", "r02-h01", 1000)
    stage("r01", "--to", "r03" if IS_CONTROL else "r02")
    stage("r01", "--to", "r03")
    stage("r01", "r02")
    strike("kill", "r02-h01")
    strike("wipe", "r03-h01")
    return judge(rig, begin_drain(rig, ["r01", "r02"], 100))


main(case, racks=(1, 1, 1))
