# A drain reports "9 of 8 guests moved"
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `virsh migrate` brought a domain back into the rack, and the drain moved it again.

**What caused it.** The total counted guests, and `committed` counted moves.

**The fix.** A guest that has come back counts once more in the total.

**The test.** `tests/integration/control/answers_test.cc`, `AGuestThatComesBackCountsOnceMore`
