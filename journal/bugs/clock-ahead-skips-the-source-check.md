# A coordinator whose clock is ahead skips the source's check
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With a clock 3 minutes ahead, moves committed as `SKIPPED`, although no source had failed.

**What caused it.** A handover's age was taken from a time that another control host had written.

**The fix.** Each control host notes on its monotonic clock when it saw the handover. One that has restarted waits the whole time again.

**The test.** `tests/integration/control/answers_test.cc`, `AHandoversAgeIsNotFoundByTheClock`
