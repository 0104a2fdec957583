# A missed deadline names a cap although the hosts are the limit
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** The drain was refused at that cap too.
**What caused it.** The cap was scaled from the plan's time, which the hosts had set.
**The fix.** A plan that misses its deadline is made again with no cap. If that misses too, the hosts are named.
**The test.** `tests/defects/answers/deadline_names_a_cap_that_is_refused_too.py`
