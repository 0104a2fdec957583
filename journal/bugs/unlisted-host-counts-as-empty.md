# A host that a new coordinator has never heard counts as empty
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** No alert fired for a host that had died with the coordinator. A drain broke `--separate-racks` beside a silent host.
**What caused it.** A missing list was read as an empty one.
**The fix.** `may_hide_domains()` says so, for the alert, the doctor, `host list` and the planner.
**The test.** `tests/defects/sight/alert_for_a_dead_host_ends_with_the_coordinator.py`, `tests/defects/sight/drain_breaks_separate_racks_beside_a_silent_host.py`
