# Definitions leave a safe host once its drain is no longer kept
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A colleague's `drain --move-definitions` was refused at first, and obeyed after 22 later drains, under the same cordon.
**What caused it.** `drained_hosts()` goes by the drains that are kept.
**The fix.** The refusal no longer needs that drain to be kept.
**The test.** `tests/defects/safe/definitions_leave_a_safe_host_once_its_drain_is_dropped.py`
