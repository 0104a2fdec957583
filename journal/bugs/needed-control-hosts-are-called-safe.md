# The machine of the last control daemon, or the racks of the store's majority, are called safe
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With two control daemons down, the third one's machine was drained as safe. A rack's control host was not noticed at all, unless it also ran guests.

**What caused it.** Only members of the store were counted, and nobody knew a control host's rack.

**The fix.** Each control host writes its address and its new setting `rack` to the store. A control daemon outside the drain must answer. Members whose rack is not set may be in any drained rack.

**The test.** `tests/integration/control/store_quorum_test.cc`, `TheRackOfTheLastControlDaemonThatAnswersIsNeeded`, `AMemberIsInTheRackThatItsControlHostNames` and `AMemberThatNamesNoRackMayBeInAny`
