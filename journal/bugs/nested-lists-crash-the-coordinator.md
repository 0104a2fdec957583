# Nested lists in a request crash the coordinator
Cause: stalls. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** An administrator's request with lists nested 900,000 deep got no reply, and the daemon ended.
**What caused it.** Protobuf flattens nested lists at any depth, and `has_null_in_list()` recurses into each.
**The fix.** The search for nulls refuses a depth of over 100.
**The test.** `tests/defects/stalls/nested_lists_crash_the_coordinator.py`
