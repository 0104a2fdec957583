# A missed deadline names a cap that cannot meet it
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With a rack's own cap of 4 Mbps, the advice was a cap of 15 Mbps for a drain that had 80.

**What caused it.** The advice scaled the tightest cap, whoever had set it.

**The fix.** The plan names the rack's cap or the other drain's that is in the way, and advises none.

**The test.** `tests/integration/control/answers_test.cc`, `ADeadlineThatARacksOwnCapPreventsNamesThatRack`
