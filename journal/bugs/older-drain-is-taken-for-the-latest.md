# A corrected clock makes an older drain the latest
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** `drains watch` and the web page said "safe" of an earlier drain, just after a later one had left its guests behind.

**What caused it.** Drains were sorted by the wall clock.

**The fix.** They are sorted by the store's revision. The page prefers an open drain, and passes over trials.

**The test.** `tests/integration/control/answers_test.cc`, `TheLatestDrainIsNotFoundByTheClock`, and `tests/defects/safe/clock_set_back_shows_another_drain_as_safe.py`
