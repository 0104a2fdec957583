# The wait of a hedged request overflows
Cause: answers. State: fixed.

**Found by.** UndefinedBehaviorSanitizer, in three tests of the store's supervisors.
**How it showed.** A signed overflow in `Hedge::ask`, once every server had failed at once for about four seconds. Without the sanitizer the wait became negative and then zero, so
that the request went to every server ten times a second, just while those were in trouble.
**What caused it.** The wait for a slow server was doubled in each round, without a limit.
**The fix.** It grows no further than the request's timeout. That costs nothing.
**The test.** `tests/unit/etcd/hedge_test.cc::Hedge.StillWaitsForAnAnswerAfterManyFailures`
