# A guest stays throttled while its destination cannot reach the store
Cause: paused. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `52ceab2` first describes it.
**How it showed.** A destination that did not lead its rack was cut off from the control hosts. Pages went on crossing, and the guest lost 99% of its time for the 40 s of that fault. By reading, that ends after 10 minutes.
**What caused it.** A throttle was lifted only if no page crossed. This move sent round after round, and waited for the destination's word that the store answers.
**The fix.** A throttle is lifted for the rest of a preparing pass that has lasted 5 s and four times a check of all memory. That patience doubles each time, so a move between slow hosts still ends.
The guest then writes freely, so the rounds that go on meanwhile send more.
**The test.** `tests/unit/move/precopy_policy_test.cc::PrecopyPolicy.ThrottlesNoGuestForAPauseThatCannotBePrepared`
