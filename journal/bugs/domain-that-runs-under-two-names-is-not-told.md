# A domain that runs twice under two names gives no alert
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** `virsh migrate --dname` left the old definition behind, and that was started. Gangway listed two healthy guests, and gave no `doubled`.
**What caused it.** Records go by name, and nothing compares the UUIDs of two that run.
**The fix.** If two running records have had one UUID for 5 s, the coordinator asks the hosts. If both owners say that they run it, both names get the event `doubled`, the alert and a line in `gangway vm list`. No record is changed.
**The cost.** Control daemons keep an index of UUIDs. Domains that share a UUID because their hosts were cloned raise the alert too, as they already did under one name. A new coordinator needs 5 s to find the pair again, and repeats the events.
**The test.** `tests/defects/answers/domain_that_runs_under_two_names_is_not_told.py`
