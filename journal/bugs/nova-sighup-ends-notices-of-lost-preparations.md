# After a SIGHUP, orders wait a minute for a preparation that its destination has lost
Cause: stalls. State: fixed.

**Found by.** An independent review on a real cloud, by reading.
**How it showed.** Only in a test of the driver. The source ignored its destination's notice, and so waited for Nova's timeout.
**What caused it.** On SIGHUP the manager makes a new client of the queue. The driver had wrapped only the first.
**The fix.** It wraps each new client. It wraps no other object that Nova replaces then.
**The test.** `test_a_source_still_does_so_after_a_sighup` in `tests/nova/recovery_cases.py`.
**What it cost.** Nothing.
