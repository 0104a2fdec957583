# A dead libvirtd raises no alert under a new coordinator
Cause: answers. State: fixed.

**Found by.** An independent check of recorded requests.
**How it showed.** `GangwayGuestsUnknown` fired, and ended for good when the coordinator changed.
**What caused it.** The rule counted guests in the state `unknown`, and a new coordinator knows none of that host's.
**The fix.** It also fires for a live host that has not listed its domains.
**The test.** `tests/defects/answers/dead_libvirtd_raises_no_alert_under_a_new_coordinator.py`
