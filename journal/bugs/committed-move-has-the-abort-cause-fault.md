# A committed move has the abort cause `FAULT`
Cause: answers. State: fixed.

**Found by.** An independent reader of the manual.
**How it showed.** Each committed move of a report in JSON had that cause.
**What caused it.** `FAULT` is the field's zero, and stored records depend on that.
**The fix.** A report gives `NOT_ABORTED`.
**The test.** `AnswersTest.AReportBlamesNoFaultForACommittedMove`
