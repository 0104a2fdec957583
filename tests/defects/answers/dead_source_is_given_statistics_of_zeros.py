"""The report gives the move of a dead source `stats` that are all zeros, and so are false.

drains.md: "If a source's daemon dies, its move has no `stats`". But `MoveRecord.stats` in
proto/ledger.proto is not `optional`, so the JSON has it with every default: a pause of 0 us, no
failure seen, and `read_all` false at both ends of a drain with `--verify full`. Nothing in the move
tells these from measurements.

control: the source's daemon lives.
"""

# Open: the JSON of a move without statistics has `stats`.
# Breaks: E11

from recorded_case import IS_CONTROL, main, need


def case(rig):
    rig.define("web", "r01-h01", 30, 10)
    need(rig.soon(30, rig.vms), "it is listed")
    rig.breakpoints.set("web", "committed", 1)
    words, calls = "drain r01 --verify full --max-pause 60s".split(), []
    drain = rig.thread(lambda: calls.append(rig.cli("drain", *words)))
    need(rig.soon(60, lambda: rig.breakpoints.caught_on("web", "committed"), 0.005), "a handover")
    mend = None if IS_CONTROL else rig.strike("kill", "r01-h01")
    rig.breakpoints.release("web", "committed", 1)
    if mend:
        mend()
    drain.join()
    need(calls[0]["status"] == 0, calls)
    report = rig.cli("report", "drains", "report", calls[0]["reply"]["id"])["reply"]
    need(report["drain"]["moves"]["without_stats"] == (not IS_CONTROL), report["drain"]["moves"])
    stats = report["moves"][-1].get("stats")
    if stats is None:
        return True, "the move has no stats"
    read_all = stats["pause"]["source"]["read_all"]
    return read_all and stats["pause_us"] > 0, f"pause_us {stats['pause_us']}, read_all {read_all}"


main(case)
