# A drain finishes while one of its moves is open
Cause: answers. State: fixed.

**Found by.** The simulator: seed 125 of `--domains --unreadable`.
**How it showed.** A drain ended with no resend in its report. Its last move ended afterwards, and 14 pages had crossed twice.
**What caused it.** A drain knew its open moves through the guests of its hosts. It was taken up again after its own record had been unreadable, while a source's still was. That host was then in no rack, so the drain saw neither it nor its move.
**The fix.** A drain waits for every open or uncommitted move that names it in the ledger, and for an unreadable record that last showed one. It counts its resends again if a move has ended since the count.
**The test.** `tests/integration/control/missing_answers_test.cc::ADrainWaitsForAnOpenMoveThatAnUnreadableRecordHides`
