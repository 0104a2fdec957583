# `gangwayd leave` drops a domain that its host was only to start
Cause: down. State: fixed.

**Found by.** An independent review of the operator's tools, by reading. A developer then reproduced it.
**How it showed.** A lost domain was BOOTING on a host on which `gangwayd leave` was run. Its record and its saved definition went, and it was never started.
**What caused it.** `leave` gave up every domain that the host owned, although it had nothing of this one.
**The fix.** It reports a failed start, so the record returns to the host that lost the domain. If the start may have begun, it refuses.
**The test.** `tests/e2e/test_old_orders.py`, `test_a_host_that_leaves_gives_back_a_domain_that_it_was_to_start`
