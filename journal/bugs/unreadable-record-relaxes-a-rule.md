# An unreadable record relaxes a rule
Cause: answers. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** The simulator's `--unreadable` had two guests of a group move at once, and share a host, while one's record was unreadable. By reading, an unreadable dispute no longer held up a restart, and unreadable settings lowered `copies`, which deletes replicas.
**What caused it.** Those places looked only at the readable records.
**The fix.** A guest counts for its group by its last readable version. A drain whose own record becomes unreadable withdraws its orders. A restart waits for an unreadable dispute, which also counts as standing. Settings are only tightened while any is unreadable, and each control host writes its own again. Leaders take an unreadable cordon for one. For a coordinator without a last version, see [this bug](new-coordinator-ignores-a-damaged-record.md).
**The test.** `gangway-sim --standstills --unreadable`; `tests/integration/control/missing_answers_test.cc::UnreadableSettingsRelaxNothing`, `ARestartWaitsForAnUnreadableDispute`, `ALeaderTakesAnUnreadableCordonForOne`
