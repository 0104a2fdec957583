# A control host that does not answer keeps a host from asking the others
Cause: cap. State: fixed.

**Found by.** An independent review.
**How it showed.** An independent review gave a host no leader, and a first control host that took calls but did not answer them. A large call failed at every try, although the second control host was well.

**What caused it.** The first copy of the call held the host's whole share until the try had timed out, so the second copy never went. The next try began with the same control host.

**The fix.** After a try without an answer, the next begins with a control host that was not asked. Such a call still loses 4 s for each silent control host.

**The test.** `tests/unit/rack/ledger_pacer_test.cc::ControlHostThatHoldsTheShareWithoutAnsweringIsPassedOver`
