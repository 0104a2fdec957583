# A stopped daemon freezes a throttled domain
Cause: paused. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After SIGSTOP to the daemon, the domain's processors stood still for as long as it did.
**What caused it.** The thread that held them was also the one to let the throttle expire.
**The fix.** A child process holds them, and a timer of the kernel kills it 2 s after the last renewal. It has the loop's priority, since a throttle of 99% had held a domain for only 60 to 85% on a busy host.
**The test.** `tests/unit/guest/throttle_test.cc::Throttling.EndsThoughWhoeverHoldsTheGuestIsStopped`
