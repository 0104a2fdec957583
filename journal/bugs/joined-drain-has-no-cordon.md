# A drain that joins another has no cordon of its own
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** One administrator drained a host while another's drain of its rack was open. When the rack was uncordoned, the host was given guests.

**What caused it.** The request returned the open drain before it wrote any cordon.

**The fix.** A request always cordons its own names.

**The test.** `tests/integration/control/answers_test.cc`, `ADrainThatJoinsAnotherHasItsOwnCordon`
