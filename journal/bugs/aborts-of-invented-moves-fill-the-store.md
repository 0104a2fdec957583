# Aborts of invented moves fill the store
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** A host whose share of writes was used up could still abort moves that nobody had ordered, and each left a record. A source could also repeat the report of its check, which wrote the guest's record each time.
**What caused it.** Every abort and every check counted as a step of an ordered move, and those are not charged.
**The fix.** Only the abort of an open move and the first report of a check are free. The record of a move that was never opened is charged as 16 KiB, so a host can write 1,500 at once and then two a second.
**The test.** `tests/integration/ledger/service_test.cc::AHostWhoseShareIsUsedUpCanOnlyTakeTheStepsOfAMove`
