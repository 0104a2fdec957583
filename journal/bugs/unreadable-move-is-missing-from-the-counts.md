# A drain's counts leave out a move whose record is unreadable
Cause: answers. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** The simulator's `--unreadable` had a client told of fewer commits than there had been. By reading, no resends were counted if that was the only move in trouble.
**What caused it.** The counts are sums over the readable records. "Safe" and the result were never wrong, since they go by the guests' records and by the hosts.
**The fix.** What the record held is lost, so the answer says so: `moves.unreadable` counts those that may be this drain's, and the report prints it. Resends are then always counted. An order whose move is unreadable can be withdrawn.
**The test.** `tests/integration/control/missing_answers_test.cc::ADrainSaysThatItsCountsMayLackAnUnreadableMove`; `gangway-sim --standstills --unreadable`
