# A true `confirm-off` is withdrawn when a partition ends
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `e48d2ba` first describes it.
**How it showed.** A host lost power just before its rack's partition ended. Its guests were not restarted, although `confirm-off` had succeeded. The store also forgot that the host had run on without reporting.
**What caused it.** The rack's leader lists a dead host for up to 2 s, and the coordinator took that list for a sign of life.
**The fix.** What is known of a host's power is withdrawn only once its address answers, or it answers a question itself. That costs one connection.
**The test.** `tests/integration/control/recovery_test.cc::AConfirmationIsWithdrawnOnlyWhenTheHostItselfAnswers`
