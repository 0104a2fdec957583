# A domain that runs twice under two names gives no alert
Cause: answers. State: open.

**Found by.** An independent tester of the fixes.
**How it showed.** `virsh migrate --dname` left the old definition behind, and that was started. Gangway listed two healthy guests, and gave no `doubled`.
**What caused it.** Records go by name, and nothing compares the UUIDs of two that run.
**What was tried.** Nothing was built, for lack of time. Two names with one UUID are also what two hosts that were cloned from one image have, so the UUID alone would raise false alarms. Gangway starts neither copy; it only fails to tell.
**The test.** `tests/defects/answers/domain_that_runs_under_two_names_is_not_told.py`
