# `status` counts a guest as running that `vm list` calls unknown
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `f20c487` first describes it.
**How it showed.** Found by reading. If a host was proven off under a disputed store, or its record was unreadable, `status`, the web page and the metrics counted its guests as running. So no alert fired.
**What caused it.** The count looked closely only at hosts that had told of guests that stand still.
**The fix.** It also looks at hosts that are not live, or unreadable.
**The test.** `tests/integration/control/missing_answers_test.cc::TheStatusCountsNoGuestAsRunningThatIsListedAsUnknown`
