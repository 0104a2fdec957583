# A silent host stays live after its record is repaired
Cause: down. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** In the simulator a host fell silent, or came back, while its record was unreadable. After the repair it was listed as it had been, for good, and its lost domain was never started. A drain that began meanwhile left its guests out, and gave up.
**What caused it.** A rack's report was applied only to hosts with records, and only when it changed.
**The fix.** It is applied again whenever a host's record changes, and a drain then takes in that host's guests.
**The test.** `tests/integration/control/missing_answers_test.cc::AHostThatFellSilentWhileItsRecordWasUnreadableIsNotLive`, `ADrainTakesInTheGuestsOfAHostWhoseRecordIsRepaired`
