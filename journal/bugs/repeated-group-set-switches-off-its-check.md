# Repeating `group set` switches off the group's check of open moves
Cause: answers. State: fixed.

**Found by.** An independent review under faults.
**How it showed.** The same rule was set again during a move, and a member then started at the destination. The drain put both on that host, and exited with 0.
**What caused it.** A move that was older than the group's record was exempt, and each `group set` writes that record.
**The fix.** No move is exempt. A new rule now aborts an open move that would break it.
**The test.** `ARuleThatIsSetAgainStillStopsAnOpenMove` in `tests/integration/control/places_test.cc`
