# `vm show` blames a fault for a committed move
Cause: answers. State: fixed.

**Found by.** The independent review of clients of release 0.2.0.
**How it showed.** A committed move's `abort_cause` was `FAULT` in `GET /v1/vms/NAME`, and `NOT_ABORTED` in the report.
**What caused it.** Only the report converted the stored record.
**The fix.** Both use `as_reported()`.
**The test.** `AnswersTest.AReportBlamesNoFaultForACommittedMove`
