# A host that has been forgotten is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** Two hosts were drained by name. One was then forgotten, and ran a domain. `drains watch` named both as safe to switch off.
**What caused it.** A place that the ledger did not know was left out of the check, but not of the answer.
**The fix.** A drain is not safe while the ledger lacks any of its places.
**The test.** `tests/integration/control/answers_test.cc`, `ADrainIsNotSafeOnceOneOfItsHostsIsForgotten`
